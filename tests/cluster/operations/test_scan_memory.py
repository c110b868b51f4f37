"""Open scans do not exhaust a node, and operators can see them."""

import contextlib
import itertools
import os
import re
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import ridgeway

from http_pages import fetch_page
from local_cluster import get_program_path, wait_until
from memory_workload import LONG_PATH, is_no_space
from test_memory_limit import start_cluster
from test_wide_directory_memory import read_memory_mib

FILE_COUNT = 5000  # Their lines exceed the capacity of a pipe.
SEAL_COUNT = 300


def create_corpus(cluster, output_directory):
    """Returns the configuration of a credential that can read only /corpus."""
    cluster.run("admin", "balancer", "off")
    cluster.run("import", "-",
                stdin="".join(f'{{"path": "/corpus/{index}"}}\n'
                              for index in range(FILE_COUNT)).encode())
    return cluster.issue_config(output_directory, "reader", "--read", "/corpus")


def start_export(stack, config_path, path="/corpus"):
    """Returns the process once it reads its cut. It then waits for its output to be read."""
    export = stack.enter_context(subprocess.Popen(
        [get_program_path("ridgeway"), "--config", config_path, "--timeout=60", "export", path],
        stdout=subprocess.PIPE, stderr=subprocess.PIPE))
    stack.callback(export.kill)
    assert export.stdout.readline()
    return export


def read_metric(cluster, name):
    page = fetch_page(cluster, "/metrics")[1]
    return sum(map(float, re.findall(rf"^ridgeway_{name}{{.*}} (\S+)$", page, re.MULTILINE)))


def test_cuts_do_not_copy_the_paths_of_partitions(create_cluster, tmp_path):
    cluster = create_cluster(node_count=1)
    reader = create_corpus(cluster, tmp_path)
    with ridgeway.Client(cluster.config_path, timeout=60) as client:
        client.mkdir(LONG_PATH, parents=True)
        paths = [f"{LONG_PATH}/{index}" for index in range(SEAL_COUNT)]
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(client.mkdir, paths))
            list(executor.map(client.seal_tree, paths))
    pid = cluster.get_node_pid(1)
    initial_mib = read_memory_mib(pid, "VmHWM")
    with contextlib.ExitStack() as stack:
        for _ in range(8):
            start_export(stack, reader)
            start_export(stack, cluster.config_path, "/")
        cluster.run("admin", "check")
        # One copy of the prefixes and boundaries has 2.2 MiB. The rest is for the pages.
        assert read_memory_mib(pid, "VmHWM") - initial_mib < 30
        assert read_metric(cluster, "cut_bytes") < 1 << 20


def test_status_shows_a_scan_until_its_reader_exits(create_cluster, tmp_path):
    cluster = create_cluster(node_count=1)
    reader = create_corpus(cluster, tmp_path)
    with contextlib.ExitStack() as stack:
        export = start_export(stack, reader)
        assert re.search(r"open cuts on shard 1: 1 with .*; scans: 1, most of them by reader",
                         cluster.run("status").stdout)
        assert cluster.get_status()["shards"][0]["scan_count"] == 1
        assert read_metric(cluster, "open_cuts") == read_metric(cluster, "open_scans") == 1
        export.stdout.close()
        assert export.wait(timeout=60) == -signal.SIGPIPE
        assert export.stderr.read() == b""
    # Without a release, the replica keeps the cut for 60 s.
    wait_until(lambda: read_metric(cluster, "open_cuts") == 0, "the cut's release", timeout_s=20)


def test_full_node_serves_scans_backups_and_checks(create_cluster, tmp_path):
    cluster = start_cluster(create_cluster, node_count=1)
    reader = create_corpus(cluster, tmp_path)
    with contextlib.ExitStack() as stack:
        client = stack.enter_context(ridgeway.Client(cluster.config_path, timeout=60))
        for batch_index in itertools.count():
            if any(map(is_no_space, client.create_many(
                    (f"/{batch_index}-{index}", {"user_attributes": {"key": os.urandom(1000)}})
                    for index in range(1000)))):
                break
        assert cluster.run_json("du", "/corpus", "--timeout", 60)["file_count"] == FILE_COUNT
        for _ in range(4):
            start_export(stack, reader)
        cluster.run("backup", tmp_path / "backup")
        cluster.run("admin", "check")
