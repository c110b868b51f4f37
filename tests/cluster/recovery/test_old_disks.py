"""Data directories whose files are overwritten with an earlier state."""

import shutil
import subprocess
import time

import pytest
import ridgeway

from local_cluster import wait_until
from node_processes import run_nodes


def get_data_directory(cluster, node_number):
    return cluster.get_node_directory(node_number) / "data"


def create_file_after_copy(cluster, copy_directory, earlier_commands=()):
    """Copies the files of node 2, and then creates /file without node 3. Stops all nodes."""
    with ridgeway.Client(cluster.config_path) as client:
        # The log then has a prewritten segment with space for the rest of the test.
        while not (get_data_directory(cluster, 2) / "log-0000000000000004").exists():
            client.create("/early", replace=True)
    cluster.kill_all_nodes()
    shutil.copytree(get_data_directory(cluster, 2), copy_directory)
    with run_nodes(cluster, 1, 2):
        for command in (*earlier_commands, ["create", "/file"]):
            cluster.run(*command, "--timeout", 60)
        # A heartbeat gives the follower the commit index, and the next write syncs that.
        time.sleep(0.5)
        cluster.run("create", "/next", "--timeout", 60)


def roll_back_log(cluster, copy_directory):
    for path in copy_directory.glob("log-*"):  # As a block-level rollback: no truncation.
        with open(get_data_directory(cluster, 2) / path.name, "r+b") as segment_file:
            segment_file.write(path.read_bytes())


def get_diverged_shards(cluster):
    return [int(shard) for warning in cluster.get_status()["warnings"] if "diverged" in warning
            for shard in warning.rpartition(":")[2].split(",")]


@pytest.mark.parametrize("copy_option", ["--archive", "--recursive"])
def test_copy_that_is_restored_over_the_files_does_not_vote(create_cluster, tmp_path, copy_option):
    cluster = create_cluster()
    create_file_after_copy(cluster, tmp_path / "copy")
    data_directory = get_data_directory(cluster, 2)
    file_system = subprocess.check_output(["stat", "-fc", "%T", data_directory], text=True).strip()
    if copy_option == "--recursive" and file_system not in ("ext2/ext3", "xfs", "btrfs"):
        pytest.skip(f"{file_system} may not list extents, so only a restored mtime is detected")
    subprocess.run(["cp", copy_option, f"{tmp_path}/copy/.", data_directory], check=True)
    with run_nodes(cluster, 2, 3):
        result = cluster.run("lookup", "/file", "--timeout", 3, expected_status=1)
        assert "unavailable" in result.stderr
        with run_nodes(cluster, 1):
            cluster.run("lookup", "/file", "--timeout", 60)
    assert not list(data_directory.glob("discarded-*"))


def test_old_copy_of_hard_links_does_not_vote(create_cluster):
    cluster = create_cluster()
    cluster.kill_all_nodes()
    data_directory = get_data_directory(cluster, 2)
    copy_directory = data_directory.with_name("copy")
    subprocess.run(["cp", "--archive", "--link", data_directory, copy_directory], check=True)
    with run_nodes(cluster, 1, 2), ridgeway.Client(cluster.config_path, timeout=60) as client:
        while not (data_directory / "log-0000000000000004").exists():
            client.create("/early", replace=True)
        client.create("/file")
    shutil.rmtree(data_directory)
    copy_directory.rename(data_directory)
    with run_nodes(cluster, 2, 3):
        result = cluster.run("lookup", "/file", "--timeout", 3, expected_status=1)
        assert "unavailable" in result.stderr
        with run_nodes(cluster, 1):
            cluster.run("lookup", "/file", "--timeout", 60)


def test_witness_of_a_rollback_keeps_its_log_and_is_reported(create_cluster, tmp_path):
    cluster = create_cluster()
    create_file_after_copy(cluster, tmp_path / "copy")
    roll_back_log(cluster, tmp_path / "copy")

    with run_nodes(cluster, 2, 3) as processes:
        cluster.run("create", "/later", "--timeout", 60)
        with run_nodes(cluster, 1) as witness_processes:
            wait_until(lambda: 1 in get_diverged_shards(cluster), "a warning about shard 1")
            assert not cluster.get_status()["settled"]
            cluster.run("lookup", "/later", "--timeout", 60)
            assert "has diverged" in cluster.run("admin", "check", "--timeout", 60,
                                                 expected_status=1).stdout
            assert [process.poll() for process in processes + witness_processes] == [None] * 3

    with run_nodes(cluster, 1):
        wait_until(lambda: cluster.run("status", expected_status=None).stdout, "start of node 1")
        cluster.run("admin", "recover-shard", 0, 1, 2, 3, "--accept-data-loss")
        cluster.run("lookup", "/file", "--timeout", 60)


def test_check_fails_for_a_diverged_replica_of_the_controller(create_cluster, tmp_path):
    cluster = create_cluster()
    create_file_after_copy(cluster, tmp_path / "copy", [["admin", "balancer", "off"]])
    roll_back_log(cluster, tmp_path / "copy")
    with run_nodes(cluster, 2, 3):
        for state in ["off", "on"] * 10:
            cluster.run("admin", "balancer", state, "--timeout", 60)
        with run_nodes(cluster, 1):
            wait_until(lambda: 0 in get_diverged_shards(cluster), "a warning about the controller")
            result = cluster.run("admin", "check", "--timeout", 60, expected_status=1)
            assert "the controller's replica" in result.stdout
