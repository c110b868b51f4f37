"""Checks the consistency between two mounts, or two fsspec file systems. See docs/mount.md.

Their timeout outlasts each fault, so no call may fail.
"""

from collections import Counter, defaultdict
from typing import Iterator

from ..history import Operation
from .verdict import Verdict

MOUNTED_ROOT = "/mounted"


def find_read_violations(read: Operation, writes: list[Operation]) -> Iterator[str]:
    """A read has the whole contents of the last completed write, or of a concurrent one."""
    last_sequence = max((each.details["sequence"] for each in writes
                         if each.returned_ns < read.invoked_ns), default=0)
    allowed = [[str(each.details["sequence"])] for each in writes
               if each.details["sequence"] >= last_sequence and each.invoked_ns <= read.returned_ns]
    if (read.details["lines"] not in allowed
            or read.details["line_count"] != read.details["expected_line_count"]):
        yield f"expected one of {allowed} in {read}"


def find_log_violations(read: Operation, appends: list[Operation]) -> Iterator[str]:
    lines = Counter(each.details["line"] for each in appends)
    if Counter(read.details["lines"]) != lines or read.details["line_count"] != len(appends):
        yield (f"the log has {read.details['line_count']} lines after {len(appends)} appends, and "
               f"lacks {sorted(lines.keys() - read.details['lines'])[:5]}")


def check_mounts(history: list[Operation], workload: str = "mount",
                 interface: str = "mount") -> Verdict:
    """`interface` is the prefix of the operations' kinds."""
    operations = [each for each in history if each.workload == workload]
    verdict = Verdict(len(operations), "operations")
    groups = defaultdict(list)
    for operation in operations:
        if operation.result == "ok" or operation.kind == "mount_lock":
            groups[operation.kind, operation.path].append(operation)
        else:
            verdict.violations.append(f"unexpected result of {operation}")
    for (kind, path), group in groups.items():
        if kind == "mount_lock" and sorted(each.result for each in group) != ["exists", "ok"]:
            verdict.violations.append(f"expected one success of {list(map(str, group))}")
        for read in group:
            if kind == f"{interface}_read":
                verdict.violations += find_read_violations(
                    read, groups.get((f"{interface}_write", path), []))
            elif kind == f"{interface}_read_log":
                verdict.violations += find_log_violations(
                    read, groups.get((f"{interface}_append", path), []))
    return verdict
