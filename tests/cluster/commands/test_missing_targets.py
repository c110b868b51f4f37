"""A command whose target does not exist, or that cannot act on it, must not report success."""

import pytest

from local_cluster import is_process_running


@pytest.mark.parametrize("command", [
    "lookup /missing", "ls /missing", "find /missing", "du /missing", "export /missing",
    "update /missing --size 1", "mv /missing /new", "mv /missing /missing", "rm /missing",
    "rm -r /missing", "rmdir /missing",
    "admin migrate /missing --to 1", "admin split /missing --fragments 1", "admin merge /missing",
    "admin drain 99", "admin drain --cancel 99", "admin drain --no-wait 1 99", "admin remove 99",
    "garbage resume recover-shards", "garbage resume restore-00000000-00000000",
    "credentials revoke --serial 0", "credentials revoke --serial 12345",
    f"credentials revoke --serial {int(float(2**62 + 12345))}",
    f"credentials revoke --serial {2**64 - 1}", f"credentials revoke --serial {2**62 + 11}",
])
def test_missing_target_is_not_found_and_changes_nothing(cluster, command):
    result = cluster.run(*command.split(), expected_status=1)
    assert result.stderr.startswith("ridgeway: not_found"), result.stderr
    assert cluster.run_json("admin", "events", "--kind", "node_draining", "--kind",
                            "credential_revoked") == []


@pytest.mark.parametrize("shard", [0, 99])
def test_migration_to_a_missing_shard_fails(cluster, directory, shard):
    result = cluster.run("admin", "migrate", directory, "--to", shard, expected_status=1)
    assert f"shard {shard}" in result.stderr


def test_events_lists_the_kinds_if_none_matches(cluster):
    assert "node_joined" in cluster.run("admin", "events", "--kind", "node_join").stderr


def test_retiring_needs_a_previous_authority_key(cluster, tmp_path):
    authority = ["--ca", tmp_path / "ca.pem"]
    cluster.run("credentials", "create-ca", *authority)
    result = cluster.run("credentials", "rotate-ca", *authority, "--retire-previous",
                         expected_status=1)
    assert "no previous key" in result.stderr


@pytest.mark.parametrize("group", ["cluster", "host"])
def test_stop_fails_without_a_matching_node(cluster, tmp_path, group):
    for arguments in ([tmp_path], [tmp_path / "missing"], [cluster.get_node_directory(1)],
                      [cluster.directory, "--node", 99]):
        cluster.run(group, "stop", "--directory", *arguments, expected_status=1)


@pytest.mark.parametrize("group", ["cluster", "host"])
def test_stop_fails_if_a_node_runs_without_a_pid_file(cluster, group):
    pid, pid_path = cluster.get_node_pid(1), cluster.get_node_directory(1) / "ridgewayd.pid"
    pid_path.unlink()
    try:
        result = cluster.run(group, "stop", "--directory", cluster.directory, "--node", 1,
                             expected_status=1)
    finally:
        pid_path.write_text(f"{pid}\n")
    assert "node-1 is still running" in result.stderr
    assert is_process_running(pid)
