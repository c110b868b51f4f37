"""`ridgeway-bench replay`."""

from __future__ import annotations

import json
import time
from typing import Any

from local_cluster import LocalCluster


def encode_trace(requests: list[dict[str, Any]]) -> bytes:
    defaults = {"at_us": 0, "client": 1, "expect": "ok"}
    return "".join(json.dumps(defaults | request) + "\n" for request in requests).encode()


def replay(cluster: LocalCluster, requests: list[dict[str, Any]], *arguments: Any,
           expected_status: int = 0) -> Any:
    return cluster.run_json("replay", "-", *arguments, program="ridgeway-bench",
                            stdin=encode_trace(requests), expected_status=expected_status)


def test_each_client_runs_in_order(cluster: LocalCluster, directory: str) -> None:
    locations = [{"server": 17, "object": 991}]
    requests: list[dict[str, Any]] = []
    for client in range(10):
        base = f"{directory}/{client}"
        steps: list[dict[str, Any]] = [
            {"op": "mkdir", "path": base},
            {"op": "create", "path": f"{base}/a", "size": client, "locations": locations},
            {"op": "create", "path": f"{base}/a", "expect": "exists"},
            {"op": "create", "path": f"{base}/b"},
            {"op": "rename", "path": f"{base}/a", "to": f"{base}/b", "replace": True},
            {"op": "lookup", "path": f"{base}/a", "expect": "not_found"},
            {"op": "create", "path": f"{base}/c"},
            {"op": "list", "path": base},
            {"op": "delete", "path": f"{base}/c"},
            {"op": "rmdir", "path": base, "expect": "any"}]
        requests += [step | {"client": client} for step in steps]
    report = replay(cluster, requests, "--processes", 3)
    assert [report[kind]["count"] for kind in ("lookup", "write", "list")] == [10, 80, 10]
    assert (report["wrong_answers"], report["failed_requests"]) == (0, 0)
    entry = cluster.export_entries(directory)[f"{directory}/7/b"]
    assert (entry["size"], entry["locations"]) == (7, locations)


def test_speed_divides_the_times(cluster: LocalCluster) -> None:
    start_time = time.monotonic()
    report = replay(cluster, [{"at_us": 100_000_000, "op": "lookup", "path": "/"}], "--speed", 100)
    assert time.monotonic() - start_time >= 1
    assert report["duration_s"] == 1


def test_unexpected_answer_names_its_line(cluster: LocalCluster, directory: str) -> None:
    report = replay(cluster, [{"op": "lookup", "path": directory},
                              {"op": "lookup", "path": f"{directory}/missing"}], expected_status=1)
    assert report["wrong_answers"] == 1
    assert report["wrong_answer_examples"][0].startswith("line 2:")


def test_bad_line_is_reported_before_any_request(cluster: LocalCluster, directory: str) -> None:
    trace = encode_trace([{"op": "create", "path": f"{directory}/a"}, {"op": "stat", "path": "/"}])
    result = cluster.run("replay", "-", program="ridgeway-bench", stdin=trace, expected_status=1)
    assert "line 2: " in result.stderr
    assert f"{directory}/a" not in cluster.export_entries(directory)
