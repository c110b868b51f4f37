"""Runs all checks on a history, and prints one line for each."""

import gc
import multiprocessing
import os
from collections import Counter, defaultdict
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Sequence

from .checking.loaded_catalog import SCENARIO_CHECKS
from .checking.verdict import Verdict
from .history import Operation, load_history

MAX_PRINTED_FINDING_COUNT = 3

# Forked processes inherit the history, which is too large to pickle for each check.
_history: list[Operation] = []


def run_check(scenario: str, name: str) -> Verdict:
    return SCENARIO_CHECKS[scenario][name](_history)


def print_coverage(history: list[Operation]) -> None:
    counts = Counter(each.kind for each in history if each.result == "ok")
    actions = Counter(event["kind"] for each in history for event in each.details.get("events", ())
                      if "administrator" not in event["reason"])
    print(f"{len(history)} operations; completed: " + ", ".join(
        f"{counts[kind]} {kind}" for kind in
        ("fault", "corrupt_file", "split", "migrate", "merge", "rename", "backup", "stall")))
    print(f"actions of the controller and the balancer: {dict(actions)}")


def check_history(directory: Path) -> dict[str, Verdict]:
    gc.disable()  # The history has millions of objects and no cycles.
    _history[:] = load_history(directory)
    print_coverage(_history)
    names = list(SCENARIO_CHECKS[directory.name])
    with multiprocessing.Pool(min(6, len(os.sched_getaffinity(0)))) as pool:
        return dict(zip(names, pool.map(partial(run_check, directory.name), names, chunksize=1)))


def merge_verdicts(verdicts: Sequence[Verdict]) -> Verdict:
    """Returns the findings of all scenarios, with the evidence of the one that has the most."""
    return replace(
        max(verdicts, key=lambda each: each.evidence_count),
        violations=[text for each in verdicts for text in each.violations],
        inconclusive_reasons=[text for each in verdicts for text in each.inconclusive_reasons],
        control_stalls=[text for each in verdicts for text in each.control_stalls])


def print_report(directory: Path) -> dict[str, str]:
    """Each subdirectory has one scenario's history. Returns the status of each check."""
    scenario_verdicts = defaultdict(list)
    for scenario_directory in sorted({path.parent for path in directory.glob("*/*.jsonl")}):
        for name, verdict in check_history(scenario_directory).items():
            scenario_verdicts[name].append(verdict)
    verdicts = {name: merge_verdicts(each) for name, each in scenario_verdicts.items()}
    for name, verdict in verdicts.items():
        print(f"{verdict.status:12} {name:32} {verdict.evidence_count} {verdict.evidence_unit}")
        findings = verdict.violations + verdict.inconclusive_reasons + verdict.control_stalls
        for finding in findings[:MAX_PRINTED_FINDING_COUNT]:
            print(f"    {finding}")
        if len(findings) > MAX_PRINTED_FINDING_COUNT:
            print(f"    ({len(findings)} findings in total)")
    return {name: verdict.status for name, verdict in verdicts.items()}
