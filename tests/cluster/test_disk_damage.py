"""Running nodes find and repair damage to their files."""

import os
import re
import time

import ridgeway

from http_pages import fetch_page
from local_cluster import wait_until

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


def read_metric(cluster, node_number, name):
    page = fetch_page(cluster, "/metrics", node_number)[1]
    return float(re.search(f"^ridgeway_{name} (.*)", page, re.MULTILINE)[1])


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
    cluster.stop()
    for number in cluster.get_node_numbers():
        with open(cluster.get_node_directory(number) / "node.toml", "a") as file:
            file.write("scrub_interval_seconds = 1\n")
    cluster.start()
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


def test_check_names_a_node_whose_files_it_could_not_read(create_cluster):
    cluster = create_cluster()
    cluster.stop_nodes(1)
    result = cluster.run_json("admin", "check")
    assert result["unchecked_disks"] == [{"node": 1, "reason": "the node is down"}]
