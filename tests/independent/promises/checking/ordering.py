"""The promises that the linearizability search decides."""

from collections import defaultdict
from dataclasses import replace
from typing import Iterable

from ..history import Operation
from .linearizability import Search, SearchLimitError
from .verdict import Verdict

TREE_ROOT = "/trees/"
PADDING_PREFIX = "padding-"  # Files that only make a directory large; the model omits them.
SEPARATELY_CHECKED_WORKLOADS = ("rename", "batch", "fork", "conditional", "exact_quota")


def group_by_key(operations: Iterable[Operation]) -> dict[str, list[Operation]]:
    groups = defaultdict(list)
    for operation in operations:
        if operation.key:
            groups[operation.key].append(operation)
    return groups


def select_authoritative(history: list[Operation]) -> Iterable[Operation]:
    return (each for each in history if not each.details.get("max_staleness"))


def derive_key(path: str) -> str:
    """The key of a tree is its root. That of a flat file is its name before any rename."""
    if path.startswith(TREE_ROOT):
        return "/".join(path.split("/")[:3])
    return path.rpartition("/")[2].removesuffix("-renamed")


def add_snapshots(groups: dict[str, list[Operation]], scans: Iterable[Operation]) -> None:
    """Adds each scan to each group, as an atomic read of all of the group's paths."""
    for scan in scans:
        entries = defaultdict(list)
        for path, entry in scan.entries:
            if path.count("/") > 2 and PADDING_PREFIX not in path:
                entries[derive_key(path)].append((path, entry))
        for key, group in groups.items():
            group.append(replace(scan, kind="snapshot", entries=entries[key]))


def search_groups(groups: dict[str, list[Operation]], evidence_count: int, unit: str) -> Verdict:
    verdict = Verdict(evidence_count, unit)
    for key, group in groups.items():
        try:
            operation = Search(group).find_unexplained_operation()
        except SearchLimitError:
            verdict.inconclusive_reasons.append(f"key {key}: the search exceeded its limit")
            continue
        if operation:
            verdict.violations.append(f"key {key}: no order explains {operation}")
    return verdict


def search_with_final_walk(history: list[Operation], groups: dict[str, list[Operation]]) -> Verdict:
    operation_count = sum(map(len, groups.values()))
    add_snapshots(groups, (each for each in history if each.kind == "final_walk"))
    return search_groups(groups, operation_count, f"operations on {len(groups)} keys")


def check_linearizability(history: list[Operation]) -> Verdict:
    """Covers the trees and the flat files that are never renamed."""
    groups = group_by_key(each for each in select_authoritative(history)
                          if each.workload not in SEPARATELY_CHECKED_WORKLOADS)
    return search_with_final_walk(history, groups)


def check_workload(history: list[Operation], workload: str) -> Verdict:
    return search_with_final_walk(
        history, group_by_key(each for each in history if each.workload == workload))


def check_staleness(history: list[Operation]) -> Verdict:
    lookups = [each for each in history if each.details.get("max_staleness")]
    keys = {lookup.key for lookup in lookups}
    groups = group_by_key(each for each in history if each.key in keys)
    return search_groups(groups, len(lookups), "lookups with max_staleness")


def check_backups_of_trees(history: list[Operation]) -> Verdict:
    backups = [each for each in history if each.kind == "backup" and each.result == "ok"]
    groups = group_by_key(each for each in select_authoritative(history)
                          if each.key.startswith(TREE_ROOT))
    add_snapshots(groups, backups)
    return search_groups(groups, len(backups), f"backups of {len(groups)} trees")
