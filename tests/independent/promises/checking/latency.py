"""Checks the time limits. A miss is no violation if the control shows a stalled machine."""

import math

from ..history import MILLISECOND_NS, WRITE_KINDS, Operation
from .scans import FLAT_ROOT
from .verdict import Verdict

MAX_WRITE_DELAY_NS = 500 * MILLISECOND_NS
MAX_CONTROL_STALL_NS = 100 * MILLISECOND_NS
MAX_P99_RATIO = 2.0
MAX_CONTROL_P99_NS = MILLISECOND_NS // 2
# The known miss of P5 has reached a factor of 2.6, and a busy host has added 4 ms.
MAX_KNOWN_P99_RATIO = 5
MAX_HOST_DELAY_NS = 5 * MILLISECOND_NS


def get_duration_ns(operation: Operation) -> int:
    return operation.returned_ns - operation.invoked_ns


def check_migration_delay(history: list[Operation]) -> Verdict:
    """Limits the latency of single writes to flat files in the rounds without a node fault."""
    rounds = [each for each in history if each.kind == "fault" and each.path == "repartition"]
    migrations = [each for each in history if each.kind == "migrate" and each.result == "ok"
                  and each.path.startswith(FLAT_ROOT) and any(map(each.is_within, rounds))]
    writes = [each for each in history if each.kind in WRITE_KINDS and each.workload == "rename"
              and any(fault.invoked_ns <= each.invoked_ns <= fault.returned_ns for fault in rounds)]
    return judge_write_delays(history, len(migrations), writes)


def judge_write_delays(history: list[Operation], migration_count: int,
                       writes: list[Operation]) -> Verdict:
    stalls = [each for each in history if each.kind == "stall"]
    longest_ms = max(map(get_duration_ns, writes), default=0) // MILLISECOND_NS
    verdict = Verdict(migration_count, f"migrations, {len(writes)} writes, longest {longest_ms} ms")
    for write in writes:
        if get_duration_ns(write) > MAX_WRITE_DELAY_NS:
            stall_ns = max((get_duration_ns(each) for each in stalls if each.overlaps(write)),
                           default=0)
            findings = (verdict.control_stalls if stall_ns > MAX_CONTROL_STALL_NS
                        else verdict.violations)
            findings.append(f"{get_duration_ns(write) // MILLISECOND_NS} ms, with a control stall "
                            f"of {stall_ns // MILLISECOND_NS} ms: {write}")
    return verdict


def compute_p99_ns(windows: list[Operation], series: str, is_faulty: bool) -> int:
    samples = sorted(sample for window in windows if window.details["is_faulty"] == is_faulty
                     for sample in window.details[series])
    return int(samples[math.ceil(len(samples) * 0.99) - 1])


def check_isolation(history: list[Operation], fault: str) -> Verdict:
    windows = [each for each in history if each.kind == "latency_window" and each.path == fault]
    if not windows:
        return Verdict(0, "lookups")
    baseline_ns, faulty_ns, control_baseline_ns, control_faulty_ns = (
        compute_p99_ns(windows, series, is_faulty)
        for series in ("lookup_ns", "control_ns") for is_faulty in (False, True))
    verdict = Verdict(sum(len(each.details["lookup_ns"]) for each in windows),
                      f"lookups, p99 {baseline_ns // 1000} -> {faulty_ns // 1000} us, "
                      f"control {control_baseline_ns // 1000} -> {control_faulty_ns // 1000} us")
    is_exceeded = faulty_ns > MAX_P99_RATIO * baseline_ns
    if (max(control_baseline_ns, control_faulty_ns) > MAX_CONTROL_P99_NS
            or is_exceeded and control_faulty_ns > MAX_P99_RATIO * control_baseline_ns):
        verdict.control_stalls.append("the control stalled")
    elif is_exceeded:
        verdict.violations.append(f"p99 rose by a factor of {faulty_ns / baseline_ns:.1f}")
    return verdict


def check_isolation_bound(history: list[Operation]) -> Verdict:
    """Fails if an overload exceeds the known miss of P5 in each window, even on a stalled host.

    Windows with and without the overload alternate, so noise that is not caused by it would have
    to hit all of the former and none of the latter.
    """
    windows = [each for each in history if each.kind == "latency_window"
               and each.path == "overload"]
    baselines_ns = [compute_p99_ns([each], "lookup_ns", False) for each in windows
                    if not each.details["is_faulty"]]
    faulty_ns = [compute_p99_ns([each], "lookup_ns", True)
                 - compute_p99_ns([each], "control_ns", True)
                 for each in windows if each.details["is_faulty"]]
    if not baselines_ns or not faulty_ns:
        return Verdict(0, "windows")
    limit_ns = MAX_KNOWN_P99_RATIO * max(baselines_ns) + MAX_HOST_DELAY_NS
    summary = f"lowest p99 {min(faulty_ns) // 1000} us above the control, limit {limit_ns // 1000}"
    return Verdict(len(faulty_ns), f"windows, {summary}",
                   [summary] if min(faulty_ns) > limit_ns else [])
