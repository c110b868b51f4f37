"""Runs `ridgeway-bench verify` against real clusters."""

from __future__ import annotations

import json
import os
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest

from local_cluster import LocalCluster, run_program, wait_until

# One round for each fault. The write delay is a speed, which a loaded machine cannot promise.
SHORT_RUN = ("--duration", 0, "--rate", 1000, "--max-write-delay", 60_000)


def run_verify(cluster: LocalCluster, *arguments: Any, **options: Any) -> Any:
    return cluster.run_json("verify", *SHORT_RUN, *arguments, program="ridgeway-bench", **options)


def can_create_network_namespace() -> bool:
    return os.geteuid() == 0 and subprocess.run(["unshare", "--net", "true"]).returncode == 0


def test_process_and_disk_faults_keep_the_guarantees(
        create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster()
    faults = ["kill", "pause", "empty_disk", "kill_all", "mixed"]
    report = run_verify(cluster, "--directory", cluster.directory,
                        "--faults", ",".join([*faults, "repartition"]))
    assert report["verdict"] == "passed"
    assert list(report["faults"]) == ["none", *faults]
    assert report["partition_changes"] > 0
    assert report["faults"]["kill_all"]["longest_contended_ms"] >= 500
    cluster.run("admin", "check")


def test_relayed_reads_keep_the_guarantees(create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster(node_count=5)
    report = run_verify(cluster, "--directory", cluster.directory, "--faults", "pause,repartition")
    assert report["verdict"] == "passed"
    assert report["reads_sent_to_relays"] > 0
    assert report["leaderless_reads"] > 0


@pytest.mark.skipif(not can_create_network_namespace(), reason="partitions need root")
def test_partitions_keep_the_guarantees(create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster(start=False)
    report = run_verify(cluster, "--directory", cluster.directory, "--base-port",
                        cluster.base_port, "--faults", "partition,mixed,repartition")
    assert report["verdict"] == "passed"
    assert report["faults"]["partition"]["rounds"] == 1
    assert not any(map(cluster.get_node_pid, cluster.get_node_numbers()))


@pytest.mark.skipif(not can_create_network_namespace() or not Path("/dev/loop-control").exists(),
                    reason="node-fault needs root and loop devices")
def test_node_fault_reports_a_phase_for_each_fault(
        create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster(start=False)
    report = cluster.run_json(
        "run", "node-fault", "--directory", cluster.directory, "--faults", "cut_all,disk_stall",
        "--entries", 5000, "--clients", 20, "--rate", 1000, program="ridgeway-bench")
    assert (report["wrong_answers"], report["failed_requests"]) == (0, 0)
    assert [phase["name"] for phase in report["phases"]] == [
        "warm_up", "quiet", "cut_all", "disk_stall"]
    for phase in report["phases"][2:]:
        assert phase["fault"]["end_s"] - phase["fault"]["start_s"] > 4.99
    assert report["phases"][2]["shard_groups"]["leader"]["shards"] > 0
    assert report["phases"][2]["cluster"]["leader_changes"] > 0
    assert not any(map(cluster.get_node_pid, cluster.get_node_numbers()))


def test_node_fault_refuses_a_cluster_that_it_did_not_create(cluster: LocalCluster) -> None:
    result = cluster.run("run", "node-fault", "--directory", cluster.directory,
                         program="ridgeway-bench", expected_status=1)
    assert "neither empty nor from an earlier node-fault run" in result.stderr


def test_partitions_are_refused_for_running_nodes(cluster: LocalCluster) -> None:
    result = cluster.run("verify", "--directory", cluster.directory, "--faults", "partition",
                         program="ridgeway-bench", expected_status=1)
    assert "private network namespace" in result.stderr


@pytest.mark.parametrize("faults", ["kill", "flood"])
def test_unusable_fault_is_a_usage_error(faults: str) -> None:
    run_program("ridgeway-bench", "verify", "--faults", faults, expected_status=2)


def test_saved_history_passes_until_it_loses_a_create(cluster: LocalCluster,
                                                      tmp_path: Path) -> None:
    history_path = tmp_path / "history.jsonl"
    report = run_verify(cluster, "--history", history_path)
    assert run_verify(cluster, "--check", history_path)["operations"] == report["operations"]
    assert not any(path.startswith("/verify-") for path in cluster.export_entries())

    lines = [json.loads(line) for line in history_path.read_text().splitlines()]
    last_lookup = next(line for line in reversed(lines)
                       if line.get("op") == "lookup" and "/flat-" in line["path"])
    del last_lookup["entry"]
    last_lookup["result"] = "not_found"
    history_path.write_text("\n".join(map(json.dumps, lines)))
    report = run_verify(cluster, "--check", history_path, expected_status=1)
    assert report["verdict"] == "violated"
    assert last_lookup["path"] in report["explanation"]


def test_history_passes_under_a_fault_from_elsewhere(
        create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster()
    with ThreadPoolExecutor() as executor:
        report = executor.submit(run_verify, cluster)
        wait_until(lambda: any(path.endswith(".tmp")
                               for path in cluster.export_paths_during_renames()),
                   "the start of the load")
        cluster.kill_all_nodes()
        cluster.start()
        assert report.result()["verdict"] == "passed"
