"""Prints the loads and the runs in the collected records, each run by window."""

from __future__ import annotations

import collections
import json
import tempfile
from argparse import Namespace
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from .host import StepError, run_program
from .records import HostRecords, read_archives
from .samples import SAMPLE_INTERVAL_S, Sample, format_cluster_sample

Report = dict[str, Any]

MIN_PROGRAM_SHARE = 0.02
LISTED_HOST_COUNT = 4


class Timeline:
    """The samples of all hosts."""

    def __init__(self, records: dict[str, HostRecords]) -> None:
        self._samples: dict[str, dict[str, list[Sample]]] = {"servers": {}, "generators": {}}
        self._cluster_samples: list[Sample] = []
        for name, host_records in records.items():
            self._cluster_samples += host_records.parse_json_lines("cluster.jsonl")
            for role, samples in self._samples.items():
                if name in host_records.parse_json("host.json")[role]:
                    samples[name] = host_records.parse_json_lines("samples.jsonl")

    def sum_by_host(self, role: str, begin: float, end: float) -> list[collections.Counter[str]]:
        """A sample counts with the part of its interval that is in the period."""
        sums = []
        for samples in self._samples[role].values():
            total: dict[str, Any] = collections.defaultdict(float)
            for previous, sample in zip(samples, samples[1:]):
                overlap_s = min(end, sample["time"]) - max(begin, previous["time"])
                if overlap_s > 0:
                    for name, increase in sample["increases"].items():
                        total[name] += increase * overlap_s / (sample["time"] - previous["time"])
            sums.append(collections.Counter(total))
        return sums

    def sum_hosts(self, role: str, begin: float, end: float) -> collections.Counter[str]:
        return sum(self.sum_by_host(role, begin, end), collections.Counter())

    def get_cluster_samples(self, begin: float, end: float) -> list[Sample]:
        return [sample for sample in self._cluster_samples
                if begin <= sample["time"] < end and "error" not in sample]

    def describe_period(self, begin: float, end: float) -> Iterable[str]:
        for role in self._samples:
            sums = self.sum_by_host(role, begin, end)
            total = sum(sums, collections.Counter[str]())
            min_program_s = max(MIN_PROGRAM_SHARE * total["busy_s"], 0.1 * (end - begin))
            programs = ", ".join(
                f"{name.removeprefix('program:')} {seconds / (end - begin):.1f}"
                for name, seconds in total.most_common()
                if name.startswith("program:") and seconds > min_program_s)
            cores = {}
            for name in ("busy_s", "steal_s"):
                highest = sorted(zip((host[name] for host in sums), self._samples[role]))[::-1]
                cores[name] = f"{total[name] / (end - begin):.1f} (" + ", ".join(
                    f"{host_name} {seconds / (end - begin):.1f}"
                    for seconds, host_name in highest[:LISTED_HOST_COUNT]) + ")"
            yield (f"{len(sums)} {role}: busy cores {cores['busy_s']}, steal {cores['steal_s']}; "
                   f"{programs}; {total['dropped_datagrams']:.0f} dropped datagrams")
        total = self.sum_hosts("servers", begin, end)
        yield (f"nodes: {total['cpu_seconds'] / (end - begin):.1f} cores, "
               f"{total['disk_write_bytes'] / 1e9:.2f} GB written, " + ", ".join(
                   f"{total[name]:.0f} {name}" for name in
                   ("raft_elections", "raft_snapshots", "shed_requests", "stale_datagrams")))
        samples = self.get_cluster_samples(begin, end + SAMPLE_INTERVAL_S)
        if times := [sample["time"] - begin for sample in samples if sample["degraded_shards"]]:
            yield f"shards with under 3 running replicas: seconds {times[0]:.0f} to {times[-1]:.0f}"
        for sample in samples[-1:]:
            yield f"at the end: {format_cluster_sample(sample)}"


def print_loads(records: dict[str, HostRecords], timeline: Timeline) -> None:
    loads_by_entry_count = collections.defaultdict(list)
    for host_records in records.values():
        for load in host_records.parse_json_lines("loads.jsonl"):
            loads_by_entry_count[load["entries"]].append(load)
    for entry_count, loads in loads_by_entry_count.items():
        begin = min(load["start_time"] for load in loads)
        end = min(load["end_time"] for load in loads)  # Each loader waits for all others.
        written_bytes = timeline.sum_hosts("servers", begin, end)["disk_write_bytes"]
        print(f"\nload: {entry_count} entries in {end - begin:.0f} s, "
              f"{written_bytes / entry_count:.0f} disk bytes an entry",
              *timeline.describe_period(begin, end), sep="\n  ")


def merge_results(paths: list[Path], baseline_paths: list[Path]) -> Report:
    baseline = [f"--echo-baseline={','.join(map(str, baseline_paths))}"] if baseline_paths else []
    # After a wrong answer, the report is printed and the exit status is 1.
    report: Report = json.loads(run_program("ridgeway-bench", "merge", "--json", *paths, *baseline,
                                            allowed_statuses=(0, 1)))
    return report


def format_percentiles(series: Report | None) -> str:
    if not series:
        return "-"
    return "/".join(f"{series[name]:.{0 if series[name] >= 10 else 1}f}"
                    for name in ("p50_ms", "p99_ms", "p999_ms", "max_ms"))


def describe_window(window: Report, start_time: float, timeline: Timeline) -> list[str]:
    begin, end = start_time + window["start_s"], start_time + window["end_s"]
    series = {f"{name}.{kind}": value for name, kinds in window["classes"].items()
              for kind, value in kinds.items()}
    cluster_samples = timeline.get_cluster_samples(begin, end)
    return [f"{window['start_s']:.0f}", f"{window['achieved_rate']:.0f}",
            str(sum(value["failed"] for value in series.values())),
            *map(format_percentiles, (window["echo"], series.get("background.lookup"),
                                      series.get("background.write"))),
            f"{series.get('checkpoint_start.write', {}).get('max_ms', 0):.0f}",
            f"{window['lateness']['p99_ms']:.0f}",
            f"{timeline.sum_hosts('servers', begin, end)['raft_elections']:.0f}",
            str(max((sample["degraded_shards"] for sample in cluster_samples), default="-")),
            " ".join(name for name, value in series.items() if not value["slo_met"]) or "-"]


def print_run(name: str, report: Report, timeline: Timeline, prints_windows: bool) -> None:
    begin = report["start_unix_s"]
    end = begin + report["duration_s"]
    write_count = report["write"]["count"] - report["write"]["failed"]
    written_bytes = timeline.sum_hosts("servers", begin, end)["disk_write_bytes"]
    allowance = "with" if report["echo_baseline"] else "without"
    print(f"\n{name}: {report['workload']} at {report['achieved_rate']:.0f} of "
          f"{report['offered_rate']:.0f}/s; {report['failed_requests']} failed, "
          f"{report['wrong_answers']} wrong, {report['counters'].get('unverified_names', 0)} "
          f"unverified; {report['window_counts']['met']} of {report['window_counts']['total']} "
          f"windows in the SLO, {allowance} the echo's allowance",
          "; ".join(f"{kind} {format_percentiles(report[kind])}"
                    for kind in ("echo", "lookup", "write")) + " ms (p50/p99/p99.9/max)",
          f"{report['client']['attempts_per_operation']} attempts an operation, "
          f"{report['client']['timeouts']} timeouts; "
          f"{written_bytes / max(write_count, 1):.0f} disk bytes a write; "
          f"failures {report['failures_by_error']}; the busiest generator process took "
          f"{report['generator']['busiest_process_utilization']} cores",
          *timeline.describe_period(begin, end), sep="\n  ")
    if prints_windows:
        rows = [["second", "rate", "failed", "echo", "background lookup", "background write",
                 "checkpoint", "late", "elections", "degraded", "missed"],
                *(describe_window(window, begin, timeline) for window in report["windows"])]
        widths = [max(map(len, column)) for column in zip(*rows)]
        for row in rows:
            print(" ", "  ".join(map(str.ljust, row, widths)).rstrip())


def print_runs(records: dict[str, HostRecords], timeline: Timeline, options: Namespace,
               directory: Path) -> bool:
    """Returns False if a run is incomplete, or has a wrong answer or an unverified write."""
    paths_by_run: dict[str, list[Path]] = collections.defaultdict(list)
    for host_name, host_records in records.items():
        for file_name, content in host_records.files.items():
            if file_name.endswith(".result"):
                path = directory / f"{len(paths_by_run)}-{host_name}-{Path(file_name).name}"
                path.write_bytes(content)
                paths_by_run[file_name.removesuffix(".result")].append(path)
    run_options = {name: json.loads(max(path.read_bytes() for path in paths) or "{}")
                   .get("options", {}) for name, paths in paths_by_run.items()}
    baselines = {run["rate"]: paths_by_run[name] for name, run in sorted(run_options.items())
                 if run.get("workload") == "echo"}
    is_correct = True
    for name in options.run or sorted(paths_by_run):
        if name not in run_options:
            raise StepError(f"--run {name} is none of {', '.join(sorted(run_options))}")
        is_echo = run_options[name].get("workload") == "echo"
        baseline_paths = [] if is_echo else baselines.get(run_options[name].get("rate"), [])
        try:
            report = merge_results(paths_by_run[name], baseline_paths)
        except StepError as error:
            print(f"\n{name}: {error}")
            is_correct = False
            continue
        if options.report_directory:
            options.report_directory.mkdir(parents=True, exist_ok=True)
            (options.report_directory / f"{name}.json").write_text(json.dumps(report))
        if is_echo:
            print(f"\n{name}: echo at {report['achieved_rate']:.0f} of "
                  f"{report['offered_rate']:.0f}/s; {report['echo']['failed']} failed; "
                  f"{format_percentiles(report['echo'])} ms")
        else:
            print_run(name, report, timeline, not options.no_windows)
            if report["wrong_answers"] or report["counters"].get("unverified_names"):
                is_correct = False
    return is_correct


def summarize_records(options: Namespace) -> None:
    """On any machine, prints the loads and the runs in the archives of `collect`."""
    records = read_archives(options.directories)
    timeline = Timeline(records)
    event_counts = sum((collections.Counter(host_records.parse_json("event-counts.json"))
                        for host_records in records.values()), collections.Counter[str]())
    print("log events:", ", ".join(f"{count} {name}" for name, count in event_counts.most_common()))
    if not options.run:
        print_loads(records, timeline)
    with tempfile.TemporaryDirectory() as directory:
        if not print_runs(records, timeline, options, Path(directory)):
            raise StepError("a run is incomplete, or has a wrong answer or an unverified write")
