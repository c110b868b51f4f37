"""`ridgeway-bench run`, `load`, `merge` and `floor`. No test asserts a latency."""

from __future__ import annotations

import concurrent.futures
import json
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

from local_cluster import (REPOSITORY_ROOT, LocalCluster, get_program_path, run_program,
                           wait_until)

ENTRY_COUNT = 5000
SMALL_RUN = ["--entries", ENTRY_COUNT, "--clients", 20, "--rate", 1000, "--duration", 2,
             "--processes", 2]


def run_bench(cluster: LocalCluster, *arguments: Any, **options: Any) -> Any:
    return cluster.run_json(*arguments, program="ridgeway-bench", **options)


def run_clean_workload(cluster: LocalCluster, *arguments: Any) -> Any:
    report = run_bench(cluster, "run", *arguments, *SMALL_RUN)
    assert (report["wrong_answers"], report["failed_requests"]) == (0, 0)
    return report


def export_namespace(cluster: LocalCluster, root: str) -> dict[str, Any]:
    return {path: entry for path, entry in cluster.export_entries(root).items()
            if path != root and "/.load" not in path}


def test_peak_runs_every_class_and_restores_the_namespace(cluster: LocalCluster) -> None:
    report = run_clean_workload(cluster, "peak")
    read_count = report["lookup"]["count"] + report["list"]["count"]
    assert read_count == pytest.approx(1875, rel=0.1)
    assert report["write"]["count"] == pytest.approx(135, rel=0.3)
    assert {"background", "release", "checkpoint_start"} <= set(report["classes"])
    assert report["figures"]["checkpoint_files"] == 20
    assert report["counters"]["verified_names"] > 100
    assert report["server"]["cpu_us_per_operation"] > 0
    (window,) = report["windows"]
    assert window["void"] == (window["steal_s"] > 1)
    assert report["window_counts"] == {
        "total": 1, "met": window["slo_met"], "void": window["void"],
        "valid_and_met": window["slo_met"] and not window["void"],
        "run_is_valid": not window["void"]}
    assert len(export_namespace(cluster, f"/bench-1-{ENTRY_COUNT}")) == ENTRY_COUNT


def test_peak_gives_no_location_to_two_files(create_cluster: Any) -> None:
    cluster = create_cluster(node_count=1)
    cluster.run("garbage", "enable", "--delay", 3600)
    run_clean_workload(cluster, "peak")
    assert cluster.run_json("admin", "check")["ok"]


def test_missed_window_is_attributed_to_the_paused_nodes(cluster: LocalCluster,
                                                         tmp_path: Path) -> None:
    pids = [node["pid"] for node in cluster.run_json("status")["nodes"]]
    with concurrent.futures.ThreadPoolExecutor() as executor:
        future = executor.submit(run_clean_workload, cluster, "lookup")
        while not concurrent.futures.wait([future], timeout=0.2).done:
            for signal_number in (signal.SIGSTOP, signal.SIGCONT):
                for pid in pids:
                    os.kill(pid, signal_number)
                time.sleep(0.05)
    report = future.result()
    assert max(second["slow_lookups"]["max_ms"] for second in report["seconds"]) > 30
    (tmp_path / "report.json").write_text(json.dumps(report))
    output = subprocess.run(
        [sys.executable, REPOSITORY_ROOT / "bench/explain_windows.py", tmp_path / "report.json"],
        env=os.environ | {"RIDGEWAY_CONFIG": str(cluster.config_path),
                          "PATH": str(Path(get_program_path("ridgeway")).parent)},
        stdout=subprocess.PIPE, text=True, check=True).stdout
    assert "0 of 1 windows met the SLO" in output
    assert "read_received: " in output


@pytest.mark.parametrize(("workload", "kind"), [
    ("lookup", "lookup"), ("create", "write"), ("rename", "write"), ("list", "list"),
    ("lookup-batch", "lookup")])
def test_single_operation(cluster: LocalCluster, workload: str, kind: str) -> None:
    report = run_clean_workload(cluster, workload, "--batch-size", 4)
    counts = {name: report[name]["count"] for name in ("lookup", "write", "list")}
    assert counts.pop(kind) == pytest.approx(2000, rel=0.2)
    assert not any(counts.values())


def test_checkpoint_lists_every_file(cluster: LocalCluster) -> None:
    figures = run_clean_workload(cluster, "checkpoint")["figures"]
    assert figures["checkpoint_files"] == 2000
    assert {"checkpoint_rename_ms", "checkpoint_remove_ms", "time_to_rate_s"} <= set(figures)


def test_publish_verifies_and_removes_its_directories(cluster: LocalCluster) -> None:
    root = run_bench(cluster, "load", "--entries", ENTRY_COUNT)["root"]
    paths = set(export_namespace(cluster, root))
    report = run_clean_workload(cluster, "publish")
    figures = report["figures"]
    assert figures["renames"] == report["lookup"]["count"] > 10
    assert len(figures["partitions_by_window"]) == 1 and figures["partitions_by_window"][0] >= 3
    assert report["counters"]["verified_names"] >= report["write"]["count"]
    assert set(export_namespace(cluster, root)) == paths


@pytest.mark.parametrize(("arguments", "figure"), [
    (["release"], "background_p99_ratio_in_release"),
    (["oscillate"], "steady_busiest_node_ratio"),
    (["blip", "--variant", "overload"], "overload_goodput")])
def test_scenario_reports_its_figure(cluster: LocalCluster, arguments: list[str],
                                     figure: str) -> None:
    # The cluster is sampled once a second, and the last eighth of oscillate needs a sample.
    report = run_bench(cluster, "run", *arguments, "--entries", ENTRY_COUNT, "--clients", 20,
                       "--rate", 300, "--duration", 10 if "oscillate" in arguments else 2)
    assert report["figures"][figure] > 0


def test_hot_read_reads_a_file_and_then_subtrees(cluster: LocalCluster) -> None:
    report = run_bench(cluster, "run", "hot-read", "--entries", ENTRY_COUNT, "--clients", 20,
                       "--rate", 300, "--duration", 2)
    assert [phase["name"] for phase in report["phases"]] == ["file_start", "file", "subtree"]
    assert report["lookup"]["count"] > 400


def test_job_start_workers_share_the_routes_of_their_host(cluster: LocalCluster) -> None:
    report = run_bench(cluster, "run", "job-start", "--entries", ENTRY_COUNT, "--clients", 4,
                       "--rate", 300, "--duration", 6)
    assert report["figures"]["workers"] == 128
    assert report["figures"]["route_queries_per_worker"] < 1


@pytest.mark.parametrize(("fault", "target"), [
    ("overload", "shard"), ("overload", "controller"), ("pause-leader", "root")])
def test_isolation_reports_the_other_shards(create_cluster: Callable[..., LocalCluster],
                                            fault: str, target: str) -> None:
    cluster = create_cluster()
    root = run_bench(cluster, "load", "--entries", ENTRY_COUNT)["root"]
    cluster.run("admin", "balancer", "off")
    datasets = sorted({path for path in export_namespace(cluster, root) if path.count("/") == 2})
    for index, dataset in enumerate(datasets[:6]):
        cluster.run("admin", "migrate", dataset, "--to", 2 + index % 2)
    report = run_clean_workload(cluster, "isolation", "--fault", fault, "--target", target)
    assert report["figures"]["colocated_lookup_p99_ratio"] > 0
    assert ("target" in report["classes"]) == (target != "controller")


def test_blip_longer_than_the_timeout_gives_failures_but_no_wrong_answer(
        cluster: LocalCluster) -> None:
    report = run_bench(cluster, "run", "blip", "--entries", ENTRY_COUNT, "--clients", 20,
                       "--rate", 1000, "--duration", 9, "--timeout", 2)
    assert report["failures_by_error"]["outcome_unknown"] > 0
    assert (report["wrong_answers"], report["slo_met"]) == (0, False)
    assert report["phases"][1]["achieved_rate"] < 200


def test_restarted_clients_are_all_served(cluster: LocalCluster) -> None:
    report = run_bench(cluster, "run", "blip", "--variant", "restart", "--timeout", 3, *SMALL_RUN)
    assert report["classes"]["foreground"]["lookup"]["count"] == 20
    assert report["figures"]["all_clients_served_s"] > 0


@pytest.mark.parametrize(("seed", "damage"), [(2, ["rm"]), (3, ["update", "--size", 1])])
def test_damaged_entry_is_a_wrong_answer(cluster: LocalCluster, seed: int,
                                         damage: list[Any]) -> None:
    namespace = ["--entries", 200, "--seed", seed]
    entries = export_namespace(cluster, run_bench(cluster, "load", *namespace)["root"])
    path = next(path for path, entry in entries.items() if entry.get("type") != "directory")
    cluster.run(*damage, path)
    report = run_bench(cluster, "run", "lookup", *namespace, "--clients", 1, "--rate", 1000,
                       "--duration", 0.5, expected_status=1)
    assert report["wrong_answers"] > 0
    assert path in report["wrong_answer_examples"][0]


def test_final_pass_detects_a_lost_write(cluster: LocalCluster) -> None:
    namespace = ["--entries", 200, "--seed", 4]
    root = run_bench(cluster, "load", *namespace)["root"]
    with concurrent.futures.ThreadPoolExecutor() as executor:
        run = executor.submit(run_bench, cluster, "run", "create", *namespace, "--clients", 2,
                              "--rate", 50, "--duration", 6, expected_status=1)
        paths = wait_until(lambda: [path for path in cluster.export_paths_during_renames(root)
                                    if "/w-" in path], "a writer's file")
        cluster.run("rm", paths[0])
    assert run.result()["wrong_answer_examples"] == [
        f'final lookup "{paths[0]}": expected ok, got not_found']


def test_interrupted_load_resumes(cluster: LocalCluster) -> None:
    namespace = ["--entries", 1000, "--seed", 5]
    root = run_bench(cluster, "load", *namespace)["root"]
    entries = export_namespace(cluster, root)
    file_path = next(path for path, entry in entries.items() if entry.get("type") != "directory")
    for path in (file_path, f"{root}/.load/complete", f"{root}/.load/files-0"):
        cluster.run("rm", path)
    run_bench(cluster, "load", *namespace)
    assert export_namespace(cluster, root).keys() == entries.keys()
    assert cluster.run("load", *namespace, program="ridgeway-bench").stderr == ""


def test_two_machines_share_a_run(cluster: LocalCluster, tmp_path: Path) -> None:
    result_paths = [tmp_path / f"result-{index}.json" for index in range(2)]

    def run_on_both(*arguments: Any) -> None:
        with concurrent.futures.ThreadPoolExecutor() as executor:
            list(executor.map(lambda index: run_bench(
                cluster, *arguments, "--entries", 40000, "--generator-count", 2,
                "--generator-index", index,
                *(["--output", result_paths[index]] if arguments[0] == "run" else [])), range(2)))

    run_on_both("load")
    run_on_both("run", "checkpoint", "--clients", 9, "--rate", 500, "--duration", 1,
                "--start-time", time.time() + 5)
    report = run_bench(cluster, "merge", *result_paths)
    assert (report["offered_rate"], report["generator"]["machines"]) == (500, 2)
    assert (report["wrong_answers"], report["figures"]["checkpoint_files"]) == (0, 500)
    partial = run_program("ridgeway-bench", "merge", result_paths[0], expected_status=1)
    assert "2 generators" in partial.stderr
    without_shards = run_program("ridgeway-bench", "merge", *result_paths, "--affected-nodes", 1,
                                 expected_status=1)
    assert "--shard-latencies" in without_shards.stderr


def test_merge_groups_shards_by_affected_nodes(cluster: LocalCluster, tmp_path: Path) -> None:
    result_path = tmp_path / "result.json"
    report = run_clean_workload(cluster, "lookup", "--shard-latencies", "--output", result_path)

    def count_lookups(node_ids: str) -> dict[str, int]:
        merged = run_bench(cluster, "merge", result_path, "--affected-nodes", node_ids)
        groups = merged["windows"][0]["shard_groups"]
        return {name: group["lookup"]["count"] for name, group in groups.items()}

    lookup_count = report["lookup"]["count"]
    all_node_ids = ",".join(str(node["id"]) for node in cluster.run_json("status")["nodes"])
    assert count_lookups(all_node_ids) == {"unaffected": 0, "follower": 0, "leader": lookup_count}
    assert count_lookups("999") == {"unaffected": lookup_count, "follower": 0, "leader": 0}


def test_clients_beyond_the_file_limit_use_more_processes(cluster: LocalCluster) -> None:
    result = subprocess.run(
        ["prlimit", "--nofile=256:256", get_program_path("ridgeway-bench"), "run", "lookup",
         "--config", cluster.config_path, "--entries", str(ENTRY_COUNT), "--clients", "400",
         "--rate", "500", "--duration", "1", "--json"], capture_output=True, check=True)
    report = json.loads(result.stdout)
    assert report["generator"]["processes"] > 1
    assert report["failed_requests"] == 0


def test_node_kill_gives_no_wrong_answer(create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster()
    root = run_bench(cluster, "load", "--entries", ENTRY_COUNT)["root"]
    with concurrent.futures.ThreadPoolExecutor() as executor:
        run = executor.submit(run_bench, cluster, "run", "peak", "--entries", ENTRY_COUNT,
                              "--clients", 20, "--rate", 2000, "--duration", 6)
        wait_until(lambda: any("-checkpoint/" in path
                               for path in cluster.export_paths_during_renames(root)),
                   "the first checkpoint")
        cluster.stop_nodes(1)
    assert (run.result()["wrong_answers"], run.result()["failed_requests"]) == (0, 0)


def test_text_report(cluster: LocalCluster) -> None:
    output = cluster.run("run", "lookup", *SMALL_RUN, program="ridgeway-bench").stdout
    assert "foreground lookup" in output
    assert "0 wrong answers" in output


@pytest.mark.parametrize("arguments", [
    [], ["run"], ["run", "unknown"], ["run", "peak"], ["run", "peak", "--rate", "nan"],
    ["run", "peak", "--clients", "-1"], ["run", "peak", "--generator-count", "2"]])
def test_usage_error(arguments: list[str]) -> None:
    result = run_program("ridgeway-bench", *arguments, expected_status=2)
    assert (result.stdout, bool(result.stderr)) == ("", True)


def test_floor_needs_no_cluster() -> None:
    result = run_program("ridgeway-bench", "floor", "--clients", 50, "--duration", 1, "--json")
    assert all(value > 0 for value in json.loads(result.stdout).values())


def test_windows_are_judged_against_the_echo(cluster: LocalCluster, tmp_path: Path) -> None:
    address = f"127.0.0.1:{cluster.base_port + 1}"  # A metrics port, which has no UDP socket.
    baseline_path, result_path = tmp_path / "echo.json", tmp_path / "result.json"

    def run_echo(rate: int) -> Any:
        return run_bench(cluster, "echo", address, "--rate", rate, "--duration", 0.5,
                         "--threads", 2, "--output", baseline_path)["echo"]

    unanswered = run_echo(1000)
    assert (unanswered["count"], unanswered["failed"]) == (0, pytest.approx(500, rel=0.3))
    with subprocess.Popen([get_program_path("ridgeway-bench"), "echo-server", address,
                           "--threads", "2"]) as server:
        try:
            wait_until(lambda: run_echo(1000)["failed"] == 0, "the echo server replies")
            report = run_clean_workload(cluster, "lookup", "--echo-servers", address,
                                        "--output", result_path)
            merge = ("merge", result_path, "--echo-baseline", baseline_path)
            judged = run_bench(cluster, *merge)
            run_echo(500)
        finally:
            server.terminate()
    assert report["echo"]["count"] == pytest.approx(2000, rel=0.2)
    assert "round_trip_p99_ms" not in report["windows"][0]["echo"]
    echo = judged["windows"][0]["echo"]
    assert echo["round_trip_p99_ms"] == pytest.approx(
        min(echo["p99_ms"], 2 * judged["echo_baseline"]["p99_ms"]), abs=0.002)
    refusal = run_program("ridgeway-bench", *merge, expected_status=1)
    assert "echo --rate 1000" in refusal.stderr
