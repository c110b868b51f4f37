"""No command damages a valid backup or key."""

import os
import signal
import subprocess
import time

from disaster import Disaster
from local_cluster import get_program_path, run_program


def start_with_redirection(cluster, redirection, *arguments):
    return subprocess.Popen(["sh", "-c", f'exec "$@" {redirection}', "sh",
                             get_program_path("ridgeway"), "--config", cluster.config_path,
                             *arguments])


def test_closed_standard_descriptors(create_cluster, tmp_path):
    cluster = create_cluster(node_count=1)
    cluster.run("create", "/file")
    pid = cluster.get_node_pid(1)
    os.kill(pid, signal.SIGSTOP)
    backup = start_with_redirection(cluster, "2>&-", "--timeout=60", "backup", tmp_path / "backup")
    time.sleep(3)  # The first progress line comes after 2 s.
    os.kill(pid, signal.SIGCONT)
    assert backup.wait() == 0
    assert cluster.run_json("restore", tmp_path / "backup", "--verify-only")["file_count"] == 1
    assert start_with_redirection(cluster, ">&-", "export").wait() == 1
    assert start_with_redirection(cluster, "<&-", "import", "-").wait() == 1


def test_mistyped_output_path_destroys_nothing(cluster, tmp_path):
    authority, other_authority, credentials, backup, new_file = (
        tmp_path / name for name in ("ca.pem", "other-ca.pem", "admin.pem", "backup", "new"))
    for path in (authority, other_authority):
        cluster.run("credentials", "create-ca", "--ca", path)
    issue = ["credentials", "issue", "--ca", authority, "--role", "admin", "--name", "operator",
             "--overwrite", "--output"]
    for _ in range(2):
        cluster.run(*issue, credentials)
        cluster.run("backup", backup)
    contents = {path: path.read_bytes() for path in tmp_path.iterdir()}

    for path in (authority, other_authority, backup):
        assert "would destroy" in cluster.run(*issue, path, expected_status=1).stderr
    for path in (authority, credentials):
        assert "would destroy" in cluster.run("backup", path, expected_status=1).stderr
    for path in (authority, credentials, backup, f"{tmp_path}/./new"):
        cluster.run(*issue, new_file, "--seed", "localhost:1", "--client-config", path,
                    expected_status=1)
    assert {path: path.read_bytes() for path in tmp_path.iterdir()} == contents


def test_partial_backup_does_not_replace_a_complete_one(create_cluster, tmp_path):
    disaster = Disaster(create_cluster(node_count=5))
    cluster = disaster.cluster
    for _ in range(2):
        cluster.run("backup", tmp_path / "complete", "--skip-unavailable")
    contents = (tmp_path / "complete").read_bytes()
    disaster.lose_majority()
    assert "more complete" in cluster.run("backup", tmp_path / "complete", "--skip-unavailable",
                                          expected_status=1).stderr
    assert (tmp_path / "complete").read_bytes() == contents


def test_key_behind_a_symbolic_link_is_replaced_in_the_linked_file(cluster, tmp_path):
    issue = ["credentials", "issue", "--ca", tmp_path / "ca.pem", "--role", "admin", "--name",
             "operator", "--overwrite", "--output"]
    cluster.run("credentials", "create-ca", "--ca", tmp_path / "ca.pem")
    cluster.run(*issue, tmp_path / "admin.pem")
    for command, path in ((["credentials", "rotate-ca", "--ca"], tmp_path / "ca.pem"),
                          (issue, tmp_path / "admin.pem")):
        link, old_contents = path.with_suffix(".link"), path.read_bytes()
        link.symlink_to(path)
        cluster.run(*command, link)
        assert link.is_symlink() and path.read_bytes() != old_contents


def test_seed_with_an_impossible_port_is_a_configuration_error(tmp_path):
    (tmp_path / "node.toml").write_text('seeds = ["127.0.0.1:99999"]\n')
    assert "127.0.0.1:99999" in run_program("ridgewayd", "--config", tmp_path / "node.toml",
                                            expected_status=2).stderr
