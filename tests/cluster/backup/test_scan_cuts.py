"""`du`, `find` and `export` read a cut of their subtree, which needs only a read grant."""

import json
import os
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest
import ridgeway

from local_cluster import get_program_path, run_program

PARENTS = ["/team/data/a", "/team/data/b", "/team/data/b/nested"]
DIRECTORY_COUNT = 20
FILE_COUNT = 300  # In each directory.
MAX_SCAN_CUT_COUNT = 32
EXPECTED_USAGE = {"file_count": DIRECTORY_COUNT * FILE_COUNT,
                  "directory_count": DIRECTORY_COUNT + len(PARENTS),
                  "size_bytes": 3 * DIRECTORY_COUNT * FILE_COUNT}


def create_tree(cluster):
    """/team/data is inside the root's partition, and has boundaries on two other shards."""
    cluster.run("admin", "balancer", "off")
    rows = "".join(f"{PARENTS[0]}/d{index}/{number},3,{number % 10}:{index * FILE_COUNT + number}\n"
                   for index in range(DIRECTORY_COUNT) for number in range(FILE_COUNT))
    cluster.run("import", "-", stdin=f"path,size,locations\n{rows}/secret/file,1,7:1\n".encode())
    cluster.run("mkdir", "-p", PARENTS[2])
    cluster.run("admin", "migrate", PARENTS[1], "--to", 2)
    cluster.run("admin", "migrate", PARENTS[2], "--to", 3)


def run_as(config_path, *arguments, **options):
    return run_program("ridgeway", "--config", config_path, *arguments, **options)


def test_reader_gets_exact_results_during_renames_and_migrations(create_cluster, tmp_path):
    cluster = create_cluster()
    create_tree(cluster)
    reader = cluster.issue_config(tmp_path, "reader", "--read", "/team/data")
    is_finished = threading.Event()

    def rename_directories():
        with ridgeway.Client(cluster.config_path, timeout=60) as client:
            step = 0
            while not is_finished.is_set():
                for index in range(DIRECTORY_COUNT):
                    client.rename(f"{PARENTS[step % 3]}/d{index}",
                                  f"{PARENTS[(step + 1) % 3]}/d{index}")
                step += 1

    def migrate_directories():
        step = 0
        while not is_finished.wait(0.1):
            step += 1
            cluster.run("admin", "migrate", ["/team", "/team/data/b"][step % 2],
                        "--to", step % 3 + 1, expected_status=None)

    with ThreadPoolExecutor() as executor:
        changes = [executor.submit(rename_directories), executor.submit(migrate_directories)]
        try:
            for _ in range(10):
                usage = run_as(reader, "du", "/team/data", "--json", "--timeout", 60).stdout
                assert json.loads(usage) == EXPECTED_USAGE
                paths = run_as(reader, "find", "/team/data", "--server", 7, "--timeout", 60).stdout
                assert sorted(path.rsplit("/d", 1)[1] for path in paths.split()) == sorted(
                    f"{index}/{number}" for index in range(DIRECTORY_COUNT)
                    for number in range(7, FILE_COUNT, 10))
        finally:
            is_finished.set()
        for change in changes:
            change.result()
    assert "permission_denied" in run_as(reader, "du", "/team", expected_status=1).stderr


def test_sums_and_filters_agree_with_an_export(create_cluster):
    cluster = create_cluster()
    create_tree(cluster)
    cluster.run("admin", "split", PARENTS[0], "--fragments", 3)
    entries = cluster.export_entries()
    for root in ("/", "/team/data", PARENTS[0]):
        rows = cluster.run_json("du", root, "--depth", 2)
        max_slash_count = root.rstrip("/").count("/") + 2
        assert {row["path"] for row in rows} == {root} | {
            path for path, entry in entries.items() if path.startswith(root)
            and entry["type"] == "directory" and path.count("/") <= max_slash_count}
        for row in rows:
            types = [entry["type"] for path, entry in entries.items()
                     if path.startswith(row["path"].rstrip("/") + "/")]
            assert (row["file_count"], row["directory_count"]) == (types.count("file"),
                                                                   types.count("directory"))
    assert len(cluster.run_json("find", "/team", "--name", "2?9")) == 10 * DIRECTORY_COUNT
    assert len(cluster.run_json("find", "/team", "--name", "d[01]", "--type", "d")) == 2


def test_scan_needs_only_the_shards_of_its_subtree(create_cluster):
    cluster = create_cluster(node_count=5)
    create_tree(cluster)
    shards = cluster.get_status()["shards"]
    root_nodes = set(shards[0]["replicas"])
    target, lost_nodes = next(
        (shard["id"], sorted(root_nodes - set(shard["replicas"]))[:1]
         + sorted(root_nodes & set(shard["replicas"]))[:1])
        for shard in shards if set(shard["replicas"]) != root_nodes)
    cluster.run("admin", "migrate", PARENTS[0], "--to", target)
    ports = {node["id"]: int(node["address"].split(":")[1])
             for node in cluster.get_status()["nodes"]}
    cluster.stop_nodes(*(number for number in cluster.get_node_numbers()
                         if cluster.get_node_port(number) in map(ports.get, lost_nodes)))
    usage = cluster.run_json("du", PARENTS[0], "--timeout", 60)
    assert usage["file_count"] == EXPECTED_USAGE["file_count"]


def test_concurrent_scans_all_succeed_beside_a_backup(create_cluster, tmp_path):
    cluster = create_cluster()
    create_tree(cluster)
    with ThreadPoolExecutor(40) as executor:
        usages = [executor.submit(cluster.run_json, "du", "/team/data", "--timeout", 60)
                  for _ in range(40)]
        cluster.run("backup", tmp_path / "backup", "--timeout", 60)
    assert [usage.result() for usage in usages] == [EXPECTED_USAGE] * 40


def test_scan_waits_only_for_the_cuts_of_its_credential(create_cluster, tmp_path):
    cluster = create_cluster()
    create_tree(cluster)
    reader = cluster.issue_config(tmp_path, "reader", "--read", "/team/data")
    command = [get_program_path("ridgeway"), "--config", cluster.config_path, "--timeout=60"]
    with ExitStack() as stack:
        exports = [stack.enter_context(subprocess.Popen([*command, "export", "/team/data"],
                                                        stdout=subprocess.PIPE))
                   for _ in range(MAX_SCAN_CUT_COUNT)]
        for export in exports:
            export.stdout.read(1)
        usage = stack.enter_context(subprocess.Popen([*command, "du", "/team/data", "--json"],
                                                     stdout=subprocess.PIPE))
        stack.callback(usage.kill)
        other_usage = run_as(reader, "du", "/team/data", "--json", "--timeout", 30).stdout
        assert json.loads(other_usage) == EXPECTED_USAGE
        time.sleep(1)
        for export in exports:
            assert export.stdout.read().count(b"\n") > EXPECTED_USAGE["file_count"]
        assert json.loads(usage.communicate(timeout=60)[0]) == EXPECTED_USAGE


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_scan_survives_a_failed_node(create_cluster, signal_number):
    cluster = create_cluster()
    create_tree(cluster)
    os.kill(cluster.get_node_pid(3), signal_number)
    assert cluster.run_json("du", "/team/data", "--timeout", 60) == EXPECTED_USAGE


def test_reader_finds_only_its_own_files_in_the_trash(create_cluster, tmp_path):
    cluster = create_cluster()
    create_tree(cluster)
    reader = cluster.issue_config(tmp_path, "reader", "--read", "/team/data")
    for path in (PARENTS[0], "/secret"):
        cluster.run("rm", "-r", path)
    paths = run_as(reader, "find", f"{PARENTS[0]}/d1", "--server", 7).stdout.split()
    assert len(paths) == FILE_COUNT // 10
    assert all(path.startswith("/../") and "/d1/" in path for path in paths)
    trashed_directory = paths[0].rsplit("/", 2)[0]
    assert cluster.run_json("du", trashed_directory)["file_count"] == EXPECTED_USAGE["file_count"]
