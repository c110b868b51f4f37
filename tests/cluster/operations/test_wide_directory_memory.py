"""Measuring, counting or checking a partition takes no memory for each of its directories."""

import json
import re
from pathlib import Path

import pytest

from local_cluster import wait_until

DIRECTORY_COUNT = 500_000
MAX_GROWTH_MIB = 40
MAX_SCAN_GROWTH_MIB = 15


def read_memory_mib(pid, field):
    return int(re.search(rf"{field}:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) / 1024


def count_measured_entries(cluster):
    partitions = cluster.run_json("top", "--rows", 1000)["partitions"]
    return sum(partition["entry_count"] or 0 for partition in partitions)


def create_wide_directory(create_cluster):
    cluster = create_cluster(node_count=1)
    cluster.run("admin", "balancer", "off")
    records = (json.dumps({"path": f"/parent/{index:040}/"}) for index in range(DIRECTORY_COUNT))
    cluster.run("import", "-", stdin="\n".join(records).encode())
    cluster.stop()
    cluster.start()
    return cluster


@pytest.mark.parametrize("command", ["admin check", "quota set /parent --entries 1000000"])
def test_scan_of_many_subdirectories(create_cluster, command):
    cluster = create_wide_directory(create_cluster)
    pid = cluster.get_node_pid(1)
    initial_mib = read_memory_mib(pid, "VmHWM")
    cluster.run(*command.split())
    assert read_memory_mib(pid, "VmHWM") - initial_mib < MAX_SCAN_GROWTH_MIB


def test_size_walk_of_many_subdirectories(create_cluster):
    cluster = create_wide_directory(create_cluster)
    pid = cluster.get_node_pid(1)
    initial_mib = read_memory_mib(pid, "VmHWM")

    cluster.run("admin", "balancer", "on")
    # The balancer can split the measured partition between two polls, which keeps the sum.
    wait_until(lambda: count_measured_entries(cluster) >= DIRECTORY_COUNT,
               "the partition is measured")
    assert read_memory_mib(pid, "VmHWM") - initial_mib < MAX_GROWTH_MIB
