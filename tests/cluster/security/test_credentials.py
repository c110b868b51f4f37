"""Roles, grants, revocation and key rotation."""

import contextlib
import functools
import json
import os
import stat
import subprocess

import pytest
import ridgeway

from local_cluster import get_program_path, run_program, wait_until


@pytest.fixture
def issue_config(cluster, tmp_path):
    return functools.partial(cluster.issue_config, tmp_path)


def run_as(config_path, *arguments, **options):
    return run_program("ridgeway", "--config", config_path, *arguments, **options)


def is_refused(client, path):
    try:
        client.lookup(path)
    except PermissionError:
        return True
    return False


def test_grants_bound_a_client(cluster, directory, issue_config):
    for name in ("input", "output", "output-2"):
        cluster.run("mkdir", f"{directory}/{name}")
        cluster.run("create", f"{directory}/{name}/file")
    config = issue_config("job", "--read", f"{directory}/input", "--write", f"{directory}/output")
    run_as(config, "ls", f"{directory}/input")
    run_as(config, "mkdir", "-p", f"{directory}/output/a/b")
    run_as(config, "import", "-", stdin=f"path\n{directory}/output/c/file\n".encode())
    for arguments in [("create", f"{directory}/input/new"),
                      ("lookup", f"{directory}/output-2/file"),
                      ("ls", directory),
                      ("route", f"{directory}/output-2"),
                      ("mv", f"{directory}/input/file", f"{directory}/output/moved"),
                      ("mv", f"{directory}/output/file", f"{directory}/input/moved"),
                      ("status",),
                      ("admin", "balancer", "off")]:
        assert "permission_denied" in run_as(config, *arguments, expected_status=1).stderr


def test_credentials_of_another_authority_are_refused(cluster, issue_config, tmp_path):
    authority_path = tmp_path / "ca.pem"
    cluster.run("credentials", "create-ca", "--ca", authority_path)
    assert "exists" in cluster.run("credentials", "create-ca", "--ca", authority_path,
                                   expected_status=1).stderr
    config = issue_config("foreign", "--role", "admin", authority_path=authority_path)
    for command in ("ls", "status"):
        assert "permission_denied" in run_as(config, command, expected_status=1).stderr
    assert "another cluster" in cluster.run("credentials", "revoke", config.with_suffix(".pem"),
                                            expected_status=1).stderr


def test_revocation_stops_old_and_new_clients(cluster, directory, issue_config):
    config = issue_config("revoked", "--write", directory)
    other_config = issue_config("kept", "--write", directory)
    client = ridgeway.Client(config)
    client.lookup(directory)
    cluster.run("credentials", "revoke", config.with_suffix(".pem"))
    wait_until(lambda: is_refused(client, directory), "the open client is refused")
    wait_until(lambda: "permission_denied" in run_as(config, "ls", directory,
                                                     expected_status=None).stderr,
               "a new client is refused")
    run_as(other_config, "ls", directory)


def test_revoking_a_node_retires_the_ticket_keys(cluster, issue_config):
    def count_new_keys():
        return len(cluster.run_json("admin", "events", "--kind", "ticket_key_added"))

    key_count = count_new_keys()
    cluster.run("credentials", "revoke", issue_config("job", "--read", "/").with_suffix(".pem"))
    assert count_new_keys() == key_count
    cluster.run("credentials", "revoke", issue_config("host", "--role", "node").with_suffix(".pem"))
    assert count_new_keys() == key_count + 1
    cluster.run("lookup", "/")


def test_rotation_interrupts_no_client(cluster, directory, issue_config):
    client = ridgeway.Client(cluster.config_path)
    for index in range(3):
        client.create(f"{directory}/before-{index}")
        cluster.run("credentials", "rotate-ticket-keys")
    client.create(f"{directory}/after")
    cluster.run("credentials", "rotate-ca", "--ca", cluster.directory / "credentials" / "ca.pem")
    config = issue_config("rotated", "--read", directory)
    assert len(json.loads(run_as(config, "ls", directory, "--json").stdout)) == 4


def test_retired_ticket_keys_end_the_tickets_of_a_retired_authority(create_cluster, tmp_path):
    cluster = create_cluster(node_count=1)
    cluster.run("credentials", "rotate-ticket-keys", "--retire-previous")
    old_client = ridgeway.Client(cluster.issue_config(tmp_path, "not-renewed", "--role", "admin"))
    old_client.lookup("/")
    directory = cluster.directory / "credentials"
    authority = ["--ca", directory / "ca.pem"]
    cluster.run("credentials", "rotate-ca", *authority)
    cluster.run("credentials", "rotate-ca", *authority, "--retire-previous")
    for role in ("node", "admin"):
        cluster.run("credentials", "issue", *authority, "--role", role, "--name", role,
                    "--output", directory / f"{role}.pem", "--overwrite")
    cluster.stop()
    cluster.start()
    old_client.lookup("/")
    cluster.run("credentials", "rotate-ticket-keys", "--retire-previous")
    wait_until(lambda: is_refused(old_client, "/"), "the old ticket is refused")
    cluster.run("lookup", "/")


def test_key_files_are_private(cluster, issue_config):
    config = issue_config("private", "--read", "/")
    credentials_path = config.with_suffix(".pem")
    for path in [credentials_path, *(cluster.directory / "credentials").iterdir()]:
        assert stat.S_IMODE(path.stat().st_mode) == 0o600
    identity = cluster.run_json("credentials", "show", credentials_path)
    assert identity["grants"] == [{"prefix": "/", "access": "read"}]
    credentials_path.chmod(0o644)
    assert "private.pem" in run_as(config, "ls", expected_status=1).stderr


def test_revocation_survives_a_restart_and_a_lost_map(create_cluster, tmp_path):
    cluster = create_cluster()
    cluster.run("credentials", "issue", "--ca", cluster.directory / "credentials" / "ca.pem",
                "--name", "revoked", "--read", "/", "--output", tmp_path / "revoked.pem",
                "--client-config", tmp_path / "revoked.toml", "--seed",
                f"127.0.0.1:{cluster.base_port}")
    cluster.run("credentials", "revoke", tmp_path / "revoked.pem")
    cluster.run("credentials", "rotate-ticket-keys", "--retire-previous")
    cluster.stop()
    cluster.start()
    assert "permission_denied" in run_as(tmp_path / "revoked.toml", "ls", expected_status=1).stderr

    # Alone and without a map, node 1 cannot know of the revocation.
    cluster.stop()
    for path in cluster.get_node_directory(1).glob("data/cluster-map*"):
        path.unlink()
    for number in (2, 3):
        cluster.get_node_directory(number).rename(tmp_path / f"node-{number}")
    cluster.run("host", "start", "--directory", cluster.directory)
    assert "no cluster map" in run_as(tmp_path / "revoked.toml", "route", "/", "--timeout", 5,
                                      expected_status=1).stderr


def test_seed_that_has_not_joined_issues_no_ticket(create_cluster, tmp_path):
    """Its ticket would have the initial key, and the cluster's nodes would ignore the client."""
    cluster = create_cluster(node_count=1)
    cluster.run("credentials", "rotate-ticket-keys", "--retire-previous")
    seeds = [f"127.0.0.1:{cluster.get_node_port(number)}" for number in (1, 2)]
    directory = cluster.directory / "credentials"
    (tmp_path / "node.toml").write_text(
        f'data_directory = "data"\ncredentials_file = "{directory / "node.pem"}"\n'
        f'listen_address = "{seeds[1]}"\nmetrics_address = "127.0.0.1:0"\n')
    (tmp_path / "client.toml").write_text(
        f'seeds = {json.dumps(seeds)}\ncredentials = "{directory / "admin.pem"}"\n')
    with subprocess.Popen([get_program_path("ridgewayd"), "--config", tmp_path / "node.toml"],
                          stderr=subprocess.PIPE, text=True) as process:
        try:
            assert any("event=no_seeds" in line for line in process.stderr)
            for _ in range(16):
                run_as(tmp_path / "client.toml", "lookup", "/")
        finally:
            process.kill()


def test_revocation_that_times_out_has_an_unknown_outcome(create_cluster, tmp_path):
    cluster = create_cluster()
    config_path = cluster.issue_config(tmp_path, "reader", "--read", "/")
    revocation = ("credentials", "revoke", config_path.with_suffix(".pem"))
    cluster.stop_nodes(2, 3)
    error = cluster.run(*revocation, "--timeout", 1, expected_status=None).stderr
    assert "outcome_unknown" in error and "safe to repeat" in error

    cluster.start()
    cluster.run(*revocation)
    wait_until(lambda: "revoked" in run_as(config_path, "ls", expected_status=None).stderr,
               "the nodes refuse the credentials")


@pytest.mark.parametrize("old_mode, expected_mode", [(0o640, 0o640), (0o644, 0o600)])
def test_overwritten_credentials_keep_their_readers(cluster, tmp_path, old_mode, expected_mode):
    path = cluster.issue_config(tmp_path, "node", "--role", "node").with_suffix(".pem")
    with contextlib.suppress(OSError):  # Only root can give the file to a service's account.
        os.chown(path, 1, 1)
    path.chmod(old_mode)
    old_attributes, old_content = path.stat(), path.read_bytes()
    cluster.issue_config(tmp_path, "node", "--role", "node", "--overwrite")
    attributes = path.stat()
    assert path.read_bytes() != old_content and attributes.st_mode & 0o777 == expected_mode
    if expected_mode == old_mode:
        assert attributes.st_uid == old_attributes.st_uid
        assert attributes.st_gid == old_attributes.st_gid
