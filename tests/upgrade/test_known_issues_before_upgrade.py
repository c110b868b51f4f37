"""The known faults of restores, imports, scans and seals before an upgrade is complete."""

import contextlib
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import ridgeway

from expected_failure import convert_setup_assertions
from local_cluster import LocalCluster, reserve_ports
from mixed_cluster import CURRENT, FAILURE_DOMAINS, PREVIOUS, run_previous_cluster
from release_fixture import INCOMPRESSIBLE_LOCATIONS
from test_garbage import create_files, drain_garbage
from test_garbage_before_upgrade import expect_failure
from test_import_before_upgrade import run_current_cluster
from test_restore_concurrency import BATCH_FILE_COUNT, replace_stopped_restore
from test_scan_continuity import create_tree, start_export
from test_seal_limit import MAX_PARTITION_COUNT, try_seal_new_directory


@contextlib.contextmanager
def run_held_node(directory):
    """Yields a cluster of one current node, at the feature version of the previous release."""
    with reserve_ports() as base_port:
        cluster = LocalCluster(directory, 1, base_port)
        try:
            cluster.run("cluster", "start", "--directory", directory, "--nodes", 1, "--base-port",
                        base_port, program=PREVIOUS.get_program_path("ridgeway"))
            cluster.run("admin", "upgrade", "hold")
            cluster.stop()
            cluster.start()
            yield cluster
        finally:
            cluster.kill_all_nodes()


@pytest.mark.upgrades_from("0.2.0")
@expect_failure("the creates of a restore have no fence below feature version 6")
def test_replaced_restore_creates_no_file_with_freed_data(tmp_path):
    file_count = 5 * BATCH_FILE_COUNT
    with (convert_setup_assertions(), run_held_node(tmp_path / "cluster") as cluster,
          ridgeway.Client(cluster.config_path, timeout=60) as client):
        cluster.run("garbage", "enable", "--delay", 3600)
        create_files(client, "/team/data", range(file_count))
        with replace_stopped_restore(cluster, client, tmp_path / "backup"):
            client.delete_many(f"/team/data/{number}" for number in range(file_count))
            cluster.run("garbage", "enable", "--delay", 0)
            assert drain_garbage(cluster, client) == list(range(file_count))
        names = [entry.name for entry in client.list("/team/data")]
    assert len(names) == 0


@pytest.mark.upgrades_from("0.3.0")
@expect_failure("seals have no reserve below feature version 7")
def test_seals_of_one_team_leave_partitions_for_others(tmp_path):
    with (convert_setup_assertions(), run_held_node(tmp_path / "cluster") as cluster,
          ridgeway.Client(cluster.config_path, timeout=60) as client):
        for team_path in ("/first", "/second"):
            client.mkdir(team_path)
            client.set_quota(team_path, entries=10_000)
        with ThreadPoolExecutor(16) as executor:
            list(executor.map(lambda index: try_seal_new_directory(client, f"/first/{index}"),
                              range(MAX_PARTITION_COUNT)))
        assert not try_seal_new_directory(client, "/first/version")
        is_sealed = try_seal_new_directory(client, "/second/version")
    assert is_sealed


def start_blocked_old_import(cluster, input_path, object_id):
    """Once it has suspended the delivery, the import blocks until its stderr is read."""
    input_path.write_text(f"path,locations\n/{object_id},7:{object_id}\n" + "relative,\n" * 20_000)
    return subprocess.Popen([PREVIOUS.get_program_path("ridgeway"), "--config", cluster.config_path,
                             "--timeout=60", "import", "--keep-going", input_path],
                            stderr=subprocess.PIPE)


@pytest.mark.upgrades_from("0.3.0")
@expect_failure("that command waits for no collector")
def test_old_import_waits_for_a_collector_that_earlier_imports_have_starved(tmp_path):
    with (convert_setup_assertions(), run_current_cluster(tmp_path / "cluster") as cluster,
          ridgeway.Client(cluster.config_path, timeout=60) as client):
        cluster.run("garbage", "enable", "--delay", 0)
        client.create("/file", locations=[(7, 1)])
        client.delete("/file")
        with start_blocked_old_import(cluster, tmp_path / "first.csv", 100) as process:
            assert b"relative" in process.stderr.readline()
            assert not client.read_garbage().locations
            time.sleep(8)  # The collector's polling interval.
            assert not client.read_garbage().locations
            process.communicate()
        with start_blocked_old_import(cluster, tmp_path / "second.csv", 101) as process:
            assert process.stderr.readline()  # It has suspended the delivery, or waits for it.
            delivered_objects = drain_garbage(cluster, client)
            process.communicate()
    assert delivered_objects == [1]


def write_snapshots(cluster):
    """Of the first shard. Without a snapshot after the cut, a restart would pin it again."""
    with ridgeway.Client(cluster.config_path, timeout=60) as client:
        client.create("/updated")
        while len(list(cluster.directory.glob("node-*/data/snapshot-1"))) < len(FAILURE_DOMAINS):
            client.update("/updated", locations=INCOMPRESSIBLE_LOCATIONS)


@pytest.mark.upgrades_from("0.3.0")
@expect_failure("nodes of 0.3.0 report no cuts")
def test_cluster_is_not_settled_while_a_scan_depends_on_one_old_replica(tmp_path, monkeypatch):
    with (convert_setup_assertions(), run_previous_cluster(tmp_path / "cluster") as cluster,
          contextlib.ExitStack() as stack):
        create_tree(cluster)
        with monkeypatch.context() as patch:
            patch.setenv("TMPDIR", "/nonexistent")  # The command then has to wait for its reader.
            export = stack.enter_context(start_export(cluster.config_path))
        write_snapshots(cluster)
        cluster.restart_nodes(FAILURE_DOMAINS[0], CURRENT)
        cluster.stop_nodes(*FAILURE_DOMAINS[1], signal_number=signal.SIGTERM)
        cluster.start_nodes(FAILURE_DOMAINS[1], CURRENT)
        result = cluster.run("status", "--wait", "--timeout", 15, expected_status=None)
        assert export.poll() is None
    assert "the last copy of a running scan" in result.stderr
