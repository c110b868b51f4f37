"""Linearizability of files that are only updated. Their versions give the order of the writes."""

import bisect
import itertools
from collections import defaultdict
from typing import Iterator

from ..history import TIMEOUT_RESULTS, Entry, Operation


def find_register_violations(operations: list[Operation]) -> Iterator[str]:
    """No call sees a write that starts later, or a version below one that was returned earlier."""
    writes = {(each.path, each.token): each for each in operations
              if each.token and each.may_have_applied}
    paths = sorted({path for path, _ in writes})
    observations: dict[str, list[tuple[Operation, Entry]]] = defaultdict(list)
    for operation in sorted(operations, key=lambda each: each.returned_ns):
        if operation.result not in ("ok", *TIMEOUT_RESULTS):
            yield f"unexpected result of {operation}"
        if (operation.kind == "list" and operation.result == "ok"
                and sorted(path for path, _ in operation.entries) != paths):
            yield f"expected the paths {paths} in {operation}"
        for path, entry in ([(operation.path, operation.entry)] if operation.entry
                            else operation.entries):
            observations[path].append((operation, entry))
    for path, items in observations.items():
        return_times_ns = [operation.returned_ns for operation, _ in items]
        versions = [entry.version for _, entry in items]
        max_versions: list[int] = list(itertools.accumulate(versions, max, initial=0))
        for operation, entry in items:
            write = writes.get((path, entry.write_token))
            if not write or write.invoked_ns > operation.returned_ns or write.entry not in (
                    None, entry):
                yield f"no write explains {entry} of {path} in {operation}"
            version = max_versions[bisect.bisect_left(return_times_ns, operation.invoked_ns)]
            if entry.version < version + bool(operation.token):
                yield f"{path} had version {version} before {operation} got {entry.version}"
