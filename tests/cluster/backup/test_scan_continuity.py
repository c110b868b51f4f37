"""A rolling restart, a drain or a renewal of credentials fails no running scan."""

import contextlib
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import ridgeway

from local_cluster import get_program_path, wait_until
from release_fixture import INCOMPRESSIBLE_LOCATIONS, has_snapshot

# The command buffers 256 pages, and each directory with such a long path needs its own.
DIRECTORY_COUNT = 600
LONG_SUFFIX = ("/" + "x" * 250) * 5
LINE_COUNT = 7 * DIRECTORY_COUNT


def create_tree(cluster):
    cluster.run("admin", "balancer", "off")
    cluster.run("import", "-", stdin="".join(f'{{"path": "/data/{index}{LONG_SUFFIX}/file"}}\n'
                                             for index in range(DIRECTORY_COUNT)).encode())


@contextlib.contextmanager
def start_export(config_path):
    """Yields the process once it has printed one line. It then waits for its output to be read."""
    command = [get_program_path("ridgeway"), "--config", config_path, "--timeout=60"]
    with subprocess.Popen([*command, "export", "/data"], stdout=subprocess.PIPE) as export:
        try:
            assert export.stdout.readline()
            yield export
        finally:
            export.kill()


def write_snapshots(cluster):
    """Without a snapshot after the cut, a restart would pin it again."""
    with ridgeway.Client(cluster.config_path, timeout=60) as client:
        client.create("/updated")
        while not all(has_snapshot(cluster, number, 1) for number in cluster.get_node_numbers()):
            client.update("/updated", locations=INCOMPRESSIBLE_LOCATIONS)


def have_all_replicas_caught_up(status):
    return all(node["state"] == "up" for node in status["nodes"]) and not any(
        shard["lagging_replicas"] for shard in status["shards"])


def check_export_completes(export):
    assert 1 + export.stdout.read().count(b"\n") == LINE_COUNT
    assert export.wait(timeout=60) == 0


def test_export_with_a_stalled_reader_survives_a_rolling_restart(create_cluster):
    cluster = create_cluster()
    create_tree(cluster)
    with start_export(cluster.config_path) as export:
        write_snapshots(cluster)
        for number in cluster.get_node_numbers():
            cluster.stop_nodes(number, signal_number=signal.SIGTERM)
            cluster.start()
            cluster.run("status", "--wait")
        check_export_completes(export)


@pytest.mark.parametrize("drains_together", [False, True])
def test_export_with_a_stalled_reader_survives_the_drain_of_all_replicas(create_cluster,
                                                                         drains_together):
    cluster = create_cluster(node_count=6)
    create_tree(cluster)
    node_ids = cluster.get_status()["shards"][0]["replicas"]
    with start_export(cluster.config_path) as export:
        for drained_ids in [node_ids] if drains_together else [[node] for node in node_ids]:
            cluster.run("admin", "drain", *drained_ids)
        check_export_completes(export)


def test_cluster_is_not_settled_while_a_scan_depends_on_one_replica(create_cluster, monkeypatch):
    cluster = create_cluster()
    create_tree(cluster)
    with ThreadPoolExecutor() as executor, contextlib.ExitStack() as stack:
        monkeypatch.setenv("TMPDIR", "/nonexistent")  # The command then has to wait for its reader.
        export = stack.enter_context(start_export(cluster.config_path))
        monkeypatch.undo()
        write_snapshots(cluster)
        cluster.stop_nodes(1, signal_number=signal.SIGTERM)
        cluster.start()
        cluster.stop_nodes(2, signal_number=signal.SIGTERM)
        start = executor.submit(cluster.start)  # It waits for a settled cluster.
        wait_until(lambda: have_all_replicas_caught_up(cluster.get_status()), "the node's return")
        result = cluster.run("status", "--wait", "--timeout", 3, expected_status=1)
        assert "the last copy of a running scan" in result.stderr
        check_export_completes(export)
        start.result()
    cluster.run("status", "--wait")


def test_idle_scan_that_cannot_spool_delays_a_rolling_restart_for_a_limited_time(
        create_cluster, monkeypatch):
    cluster = create_cluster()
    create_tree(cluster)
    with contextlib.ExitStack() as stack:
        monkeypatch.setenv("TMPDIR", "/nonexistent")
        export = stack.enter_context(start_export(cluster.config_path))
        monkeypatch.undo()
        write_snapshots(cluster)
        for number in (1, 2):
            cluster.stop_nodes(number, signal_number=signal.SIGTERM)
            cluster.start()
            cluster.run("status", "--wait", "--timeout", 120)
        check_export_completes(export)


def test_short_scans_do_not_unsettle_a_healthy_cluster(create_cluster):
    cluster = create_cluster()
    create_tree(cluster)
    is_finished = threading.Event()

    def run_scans():
        while not is_finished.is_set():
            cluster.run("du", "/")

    with ThreadPoolExecutor() as executor:
        scans = [executor.submit(run_scans) for _ in range(4)]
        try:
            for _ in range(150):
                assert not any(shard["sole_scan_replicas"]
                               for shard in cluster.get_status()["shards"])
        finally:
            is_finished.set()
        for scan in scans:
            scan.result()


def test_export_survives_a_renewal_under_another_name(create_cluster, tmp_path):
    cluster = create_cluster(node_count=1)
    create_tree(cluster)
    config_path = cluster.issue_config(tmp_path, "first-name", "--read", "/data")
    renewed_path = cluster.issue_config(tmp_path, "second-name", "--read", "/data")
    with start_export(config_path) as export:
        renewed_path.with_suffix(".pem").replace(config_path.with_suffix(".pem"))
        wait_until(lambda: "second-name" in cluster.run("status", "--json").stdout,
                   "the command uses the new credentials")
        check_export_completes(export)
