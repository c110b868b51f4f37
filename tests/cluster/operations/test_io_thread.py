"""Nodes with two threads."""

import os
import re
import tomllib
from contextlib import suppress
from pathlib import Path

import pytest

from http_pages import fetch_page
from local_cluster import wait_until


def start_cluster(create_cluster, node_count, *options):
    cluster = create_cluster(node_count=node_count, start=False)
    cluster.start(*options)
    return cluster


def read_node_config(cluster, number):
    return tomllib.loads((cluster.get_node_directory(number) / "node.toml").read_text())


def find_io_thread(cluster, number):
    tasks = Path(f"/proc/{cluster.get_node_pid(number)}/task").iterdir()
    return next((task for task in tasks if (task / "comm").read_text() == "ridgeway-io\n"), None)


def count_sleeps(task):
    return int(re.search(r"^voluntary_ctxt_switches:\s+(\d+)", (task / "status").read_text(),
                         re.MULTILINE)[1])


def count_offloaded_datagrams(cluster):
    page = fetch_page(cluster, "/metrics")[1]
    return float(re.search("^ridgeway_io_thread_datagrams_total (.*)", page, re.MULTILINE)[1])


def test_thread_serves_a_load_and_then_sleeps(create_cluster):
    cluster = start_cluster(create_cluster, 1, "--threads", 2)

    def run_load():
        report = cluster.run_json("run", "lookup", "--entries", 5000, "--clients", 1000, "--rate",
                                  100_000, "--duration", 1, "--processes", 2, "--timeout", 60,
                                  program="ridgeway-bench")
        assert (report["wrong_answers"], report["failed_requests"]) == (0, 0)
        return count_offloaded_datagrams(cluster) > 0

    wait_until(run_load, "the I/O thread takes a part of the load", timeout_s=120)
    thread = find_io_thread(cluster, 1)

    def is_asleep():
        sleep_count = count_sleeps(thread)
        cluster.run("lookup", "/")
        return count_sleeps(thread) == sleep_count

    wait_until(is_asleep, "a single lookup does not wake the I/O thread")


def test_pinned_threads_share_no_core(create_cluster):
    cluster = start_cluster(create_cluster, 2, "--threads", 2, "--pin")
    cores = sorted(os.sched_getaffinity(0))
    for number, core_index in ((1, 0), (2, 2)):
        assert read_node_config(cluster, number)["core_index"] == core_index
        thread_ids = cluster.get_node_pid(number), int(find_io_thread(cluster, number).name)
        assert [os.sched_getaffinity(thread_id) for thread_id in thread_ids] == [
            {cores[(core_index + offset) % len(cores)]} for offset in (0, 1)]


def test_allocator_threads_of_a_real_time_node_leave_its_policy(create_cluster):
    cluster = create_cluster(node_count=1, start=False)
    try:
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    except PermissionError:
        pytest.skip("SCHED_FIFO is not permitted")
    try:
        cluster.start()
    finally:
        os.sched_setscheduler(0, os.SCHED_OTHER, os.sched_param(0))
    pid = cluster.get_node_pid(1)
    assert os.sched_getscheduler(pid) == os.SCHED_FIFO
    if "libjemalloc" not in Path(f"/proc/{pid}/maps").read_text():
        pytest.skip("a sanitizer replaces jemalloc")

    def list_policies():
        with suppress(FileNotFoundError, ProcessLookupError):  # A thread has exited.
            return {os.sched_getscheduler(int(task.name))
                    for task in Path(f"/proc/{pid}/task").iterdir()
                    if (task / "comm").read_text() == "jemalloc_bg_thd\n"}

    wait_until(lambda: list_policies() == {os.SCHED_BATCH}, "jemalloc's threads are not real-time")


def test_node_with_one_thread_has_no_io_thread(create_cluster):
    cluster = start_cluster(create_cluster, 1, "--threads", 1)
    assert "thread_count" not in read_node_config(cluster, 1)  # Release 0.2.0 would refuse it.
    assert find_io_thread(cluster, 1) is None
    cluster.run("cluster", "start", "--directory", cluster.directory, "--threads", 3,
                expected_status=2)


def run_on_cores(cluster, core_count, *arguments):
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < core_count:
        pytest.skip(f"needs {core_count} cores")
    os.sched_setaffinity(0, cores[:core_count])
    try:
        cluster.run(*arguments, "--directory", cluster.directory)
    finally:
        os.sched_setaffinity(0, cores)


def read_thread_counts(cluster):
    return [tomllib.loads(path.read_text()).get("thread_count", 1)
            for path in cluster.directory.glob("node-*/node.toml")]


@pytest.mark.parametrize("core_count, thread_count", [(1, 1), (2, 2)])
def test_default_follows_the_cores_and_then_the_existing_nodes(create_cluster, core_count,
                                                               thread_count):
    cluster = create_cluster(node_count=2, start=False)
    run_on_cores(cluster, core_count, "cluster", "start", "--nodes", 1, "--base-port",
                 cluster.base_port)
    cluster.run("cluster", "add", "--directory", cluster.directory, "--nodes", 1)
    assert read_thread_counts(cluster) == [thread_count] * 2


@pytest.mark.parametrize("command, thread_counts", [("start", [2, 2]), ("configure", [1] * 4)])
def test_host_with_initial_nodes_for_each_core_gets_its_shards(create_cluster, command,
                                                               thread_counts):
    source = create_cluster(node_count=1)
    host = create_cluster(node_count=4, start=False)
    run_on_cores(host, 4, "host", command, "--bootstrap", "--initial-nodes", 4, "--base-port",
                 host.base_port, "--listen-host", "127.0.0.1", "--credentials",
                 source.directory / "credentials/node.pem")
    assert read_thread_counts(host) == thread_counts
    host.run("host", "start", "--directory", host.directory)
    host.config_path.write_text(f'seeds = ["127.0.0.1:{host.base_port}"]\n'
                                f'credentials = "{source.directory}/credentials/admin.pem"\n')
    host.run("mkdir", "/directory", "--timeout", 60)
