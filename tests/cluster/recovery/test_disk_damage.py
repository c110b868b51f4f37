"""Running nodes find and repair damage to their files."""

import os
import re
import shutil
import signal
import time

import pytest
import ridgeway

from http_pages import fetch_page
from local_cluster import wait_until
from node_processes import run_nodes

CHECKSUMMED_OFFSET = 17
PATHS = [f"/file-{index}" for index in range(200)]


def list_files(cluster, node_number, *patterns):
    directory = cluster.get_node_directory(node_number) / "data"
    return [path for pattern in patterns for path in directory.glob(pattern)
            if path.suffix != ".tmp" and path.stat().st_size > 0]


def flip_bit(path, offset):
    with open(path, "r+b", buffering=0) as file:
        value = os.pread(file.fileno(), 1, offset)[0]
        os.pwrite(file.fileno(), bytes([value ^ 1]), offset)
        os.fsync(file.fileno())


def replace_with_copy(path):
    shutil.copy(path, path.with_name("copy")).rename(path)


def overwrite_with_copy(path):
    path.write_bytes(path.read_bytes())


def read_metric(cluster, node_number, name):
    page = fetch_page(cluster, "/metrics", node_number)[1]
    return float(re.search(f"^ridgeway_{name} (.*)", page, re.MULTILINE)[1])


def restart_with_frequent_passes(cluster):
    cluster.stop()
    for number in cluster.get_node_numbers():
        with open(cluster.get_node_directory(number) / "node.toml", "a") as file:
            file.write("scrub_interval_seconds = 1\n")
    cluster.start()


def write_until_snapshots_exist(cluster):
    with ridgeway.Client(cluster.config_path) as client:
        client.create_many(PATHS)

        def update_files():
            client.update_many([
                (path, {"locations": list(enumerate(memoryview(os.urandom(3600)).cast("I")))})
                for path in PATHS])
            return all(list_files(cluster, number, "snapshot-1")
                       for number in cluster.get_node_numbers())

        wait_until(update_files, "each replica has a snapshot")


def assert_restart_loses_nothing(cluster):
    entries = cluster.export_entries()
    assert set(PATHS) <= set(entries)
    cluster.kill_all_nodes()
    cluster.start()
    assert cluster.export_entries() == entries
    assert [node["id"] for node in cluster.get_status()["nodes"]] == [1, 2, 3]
    assert cluster.run_json("admin", "check")["repaired_disks"] == []
    assert cluster.get_status()["warnings"] == []


def test_check_repairs_the_snapshot_of_every_replica(create_cluster):
    cluster = create_cluster()
    write_until_snapshots_exist(cluster)
    assert cluster.run_json("admin", "check")["repaired_disks"] == []
    for number in cluster.get_node_numbers():
        (path,) = list_files(cluster, number, "snapshot-1")
        flip_bit(path, path.stat().st_size // 2)

    result = cluster.run_json("admin", "check")
    assert result["repaired_disks"] == [{"node": node, "file_count": 1} for node in (1, 2, 3)]
    assert result["ok"] and result["unchecked_disks"] == []
    assert "check their disks: 1, 2, 3" in str(cluster.get_status()["warnings"])
    assert read_metric(cluster, 1, "repaired_files_total") == 1
    assert_restart_loses_nothing(cluster)


def test_periodic_pass_repairs_the_logs_and_small_files_of_every_node(create_cluster):
    cluster = create_cluster()
    restart_with_frequent_passes(cluster)
    with ridgeway.Client(cluster.config_path) as client:
        client.create_many(PATHS)
    for number in cluster.get_node_numbers():
        for path in list_files(cluster, number, "identity*", "log.manifest*", "log-*"):
            flip_bit(path, CHECKSUMMED_OFFSET)

    def is_repaired(number):
        return (read_metric(cluster, number, "scrub_age_seconds") < time.monotonic() - damage_time
                and read_metric(cluster, number, "damaged_files") == 0)

    damage_time = time.monotonic()
    wait_until(lambda: all(map(is_repaired, cluster.get_node_numbers())), "a pass has ended")
    assert "check their disks: 1, 2, 3" in str(cluster.get_status()["warnings"])
    assert_restart_loses_nothing(cluster)


def test_graceful_stop_completes_the_repair_of_the_last_copy(create_cluster):
    cluster = create_cluster()
    restart_with_frequent_passes(cluster)
    cluster.stop_nodes(3)
    cluster.run("mkdir", "/acknowledged")
    time.sleep(1)  # Empties the entry caches, so that the repair needs a snapshot.
    cluster.stop_nodes(2)
    for path in list_files(cluster, 1, "log-*"):
        flip_bit(path, CHECKSUMMED_OFFSET)
    wait_until(lambda: read_metric(cluster, 1, "damaged_files") > 0, "node 1 has found damage")

    cluster.stop_nodes(1, signal_number=signal.SIGTERM)
    with run_nodes(cluster, 1, 3):
        cluster.run("lookup", "/acknowledged")


def test_stop_fails_and_names_the_files_that_it_cannot_repair(create_cluster):
    cluster = create_cluster()
    cluster.stop_nodes(3)
    with run_nodes(cluster, 3) as (process,):
        wait_until(lambda: cluster.get_status()["settled"], "node 3 has started")
        for number in (2, 3):
            shutil.rmtree(cluster.get_node_directory(number) / "data")
        process.terminate()
        result = cluster.run("cluster", "stop", "--directory", cluster.directory, "--node", 2,
                             expected_status=1)
        assert re.search("(?s)node-2 has stopped with damaged files.*identity", result.stderr)
        assert process.wait(timeout=60) == 1


@pytest.mark.parametrize("copy_file", [replace_with_copy, overwrite_with_copy])
def test_check_repairs_segments_that_have_become_copies(create_cluster, copy_file):
    cluster = create_cluster()
    with ridgeway.Client(cluster.config_path) as client:
        client.create_many(PATHS)
    time.sleep(2)  # An idle log stays equal to its copy.
    for number in cluster.get_node_numbers():
        for path in list_files(cluster, number, "log-*"):
            copy_file(path)

    cluster.run("admin", "check")
    cluster.run("mkdir", "/acknowledged")
    assert_restart_loses_nothing(cluster)


def test_check_names_a_node_whose_files_it_could_not_read(create_cluster):
    cluster = create_cluster()
    cluster.stop_nodes(1)
    result = cluster.run_json("admin", "check")
    assert result["unchecked_disks"] == [{"node": 1, "reason": "the node is down"}]
