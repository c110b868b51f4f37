"""Checks that `admin recover-shard` loses only what docs/operations.md allows."""

from collections import defaultdict
from dataclasses import replace
from posixpath import dirname
from typing import Iterator

from ..history import MILLISECOND_NS, Operation
from .garbage import get_first_return_times_ns
from .mechanisms import select_kind, select_workload
from .model import is_at_or_below
from .verdict import Verdict

MAX_REPLICATION_LAG_NS = 500 * MILLISECOND_NS  # Of the survivor, when it is killed.


def find_file_violations(writes: list[Operation], paths: list[str], is_delivered: bool,
                         loss: Operation) -> Iterator[str]:
    """`writes` may have been applied to one file, which the final walk found at `paths`."""
    def may_be_lost(write: Operation, path: str) -> bool:
        if dirname(path) == loss.details["incoming_directory"]:
            return write.invoked_ns <= loss.returned_ns
        return write.overlaps(loss) and dirname(path) in loss.details["lost_directories"]

    def get_resulting_paths(write: Operation) -> list[str]:
        return [] if write.kind == "delete" else [write.destination or write.path]

    last = writes[-1]
    possible_last_writes = writes[-1:] if last.result == "ok" else writes[-2:]
    allowed_paths = list(map(get_resulting_paths, possible_last_writes))
    has_lost_rename = any(each.kind == "rename" and may_be_lost(each, each.path) for each in writes)
    is_deleted_elsewhere = last.kind == "delete" and has_lost_rename
    if is_deleted_elsewhere or writes[0].result != "ok" or any(
            may_be_lost(each, each.destination or each.path) for each in possible_last_writes):
        allowed_paths = [[], *map(get_resulting_paths, writes)]
    if paths not in allowed_paths:
        yield f"the file is at {paths}, expected one of {allowed_paths}, after {last}"
    if paths and is_delivered and not is_deleted_elsewhere:
        yield f"the location of the live file {paths} was delivered, after {last}"


def check_recovered_files(history: list[Operation]) -> Verdict:
    delivered_ns = get_first_return_times_ns(history, "read_garbage")
    losses = {each.path: replace(each, invoked_ns=each.invoked_ns - MAX_REPLICATION_LAG_NS)
              for each in select_kind(history, "lost_interval")}
    walks = select_kind(history, "recovered_walk")
    verdict = Verdict(0, f"files in {len(walks)} recoveries")
    for walk in walks:
        paths = defaultdict(list)
        for path, entry in walk.entries:
            paths[entry.creation_token].append(path)
        files = defaultdict(list)
        for write in select_workload(history, "lost_majority"):
            if write.may_have_applied and is_at_or_below(write.path, walk.path.rstrip("/")):
                files[write.details["file"]].append(write)
        verdict.evidence_count += len(files)
        for writes in files.values():
            token = writes[0].token
            verdict.violations += find_file_violations(writes, paths[token], token in delivered_ns,
                                                       losses[walk.path])
    return verdict
