"""Attributes the windows of a benchmark run that missed the SLO to stages of the nodes.

Run it within ten minutes of the run's start, with $RIDGEWAY_CONFIG set and `ridgeway` on $PATH.
docs/benchmark.md describes the output.
"""

from __future__ import annotations

import argparse
import csv
import json
import subprocess
import urllib.request
from collections import defaultdict
from pathlib import Path
from typing import Any

TraceRow = dict[str, str]
Json = dict[str, Any]

OUTLIER_KINDS = ("slow_lookups", "slow_writes", "late_arrivals")
HTTP_TIMEOUT_S = 10


def fetch_trace_rows() -> list[TraceRow]:
    """Returns the rows of every node's /trace, each with the additional key `node`."""
    status = json.loads(subprocess.run(["ridgeway", "status", "--json"], stdout=subprocess.PIPE,
                                       check=False).stdout)
    rows = []
    for node in status["nodes"]:
        url = node["metrics_url"].removesuffix("/metrics") + "/trace"
        with urllib.request.urlopen(url, timeout=HTTP_TIMEOUT_S) as response:
            lines = response.read().decode().splitlines()
        rows += [row | {"node": str(node["id"])} for row in csv.DictReader(lines)]
    return rows


def describe_misses(window: Json) -> str:
    return "; ".join(
        f"{class_name} {kind} p99 {series['p99_ms']}, p99.9 {series['p999_ms']}, "
        f"max {series['max_ms']} ms"
        for class_name, kinds in window["classes"].items()
        for kind, series in kinds.items() if not series["slo_met"])


def describe_stages(rows: list[TraceRow], start_unix_s: float, second_index: int) -> list[str]:
    """Describes each stage that has slow samples whose maximum ended in the second."""
    rows_by_stage = defaultdict(list)
    for row in rows:
        if int(row["slow_count"]) > 0 and (
                0 <= float(row["max_time"]) - start_unix_s - second_index < 1):
            rows_by_stage[row["stage"]].append(row)
    lines = []
    for stage, stage_rows in rows_by_stage.items():
        worst = max(stage_rows, key=lambda row: int(row["max_us"]))
        lines.append(
            f"{stage}: {sum(int(row['slow_count']) for row in stage_rows)} slow on "
            f"{len({row['node'] for row in stage_rows})} nodes; max "
            f"{int(worst['max_us']) / 1000:.1f} ms at {float(worst['max_time']) - start_unix_s:.3f}"
            f" s, node {worst['node']}, group {worst['max_group']} {worst['max_source']}".rstrip())
    return lines


def find_worst_second(report: Json, window: Json) -> int:
    """Returns the index of the second that used the most of the window's allowance of outliers."""
    def compute_outlier_fraction(index: int) -> float:
        second = report["seconds"][index]
        return float(sum(second[f"slow_{kind}s"]["count"] / max(report[kind]["count"], 1)
                         for kind in ("lookup", "write")))

    first_index = int(window["start_s"])
    return max(range(first_index, max(int(window["end_s"]), first_index + 1)),
               key=compute_outlier_fraction)


def explain_windows(report: Json, rows: list[TraceRow]) -> list[str]:
    counts = report["window_counts"]
    lines = [f"{report['offered_rate']:.0f} operations/s: {counts['met']} of {counts['total']} "
             f"windows met the SLO, {counts['void']} were void"]
    for window in report["windows"]:
        if window["slo_met"]:
            continue
        index = find_worst_second(report, window)
        second = report["seconds"][index]
        outliers = [f"{kind} {second[kind]['count']} (max {second[kind]['max_ms']} ms)"
                    for kind in OUTLIER_KINDS]
        counters = [f"{name} {count}" for name, count in second["cluster"].items() if count]
        lines.append(f"Window at {window['start_s']:.0f} s: {describe_misses(window)}")
        lines.append(f"  Second {index}: {', '.join(outliers + counters)}")
        lines += [f"    {line}" for line in describe_stages(rows, report["start_unix_s"], index)]
    return lines


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path, help="the output of `ridgeway-bench run --json`")
    report = json.loads(parser.parse_args().report.read_text())
    print("\n".join(explain_windows(report, fetch_trace_rows())))


if __name__ == "__main__":
    main()
