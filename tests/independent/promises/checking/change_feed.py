"""Checks each reader of the change feed. See docs/changes.md."""

import bisect
import math
from collections import defaultdict
from typing import Iterator, NamedTuple, Optional

from ..history import Entry, Operation
from .datasets import DATASET_ROOT, clear_fields, find_differences
from .model import is_at_or_below
from .scans import TRASH_PREFIX
from .verdict import Verdict

# After the others, a replica that the reader has not caught up with still has the changes.
FAULTS_THAT_RESTART_ALL_REPLICAS = (
    "kill_all_nodes", "overlap_faults", "empty_disk", "restore_old_disk", "roll_back_disk")


class Change(NamedTuple):
    kind: str
    path: str
    destination: Optional[str]
    entry: Entry


class Reader(NamedTuple):
    start: Operation  # Returned the first cursor, and has the namespace at that cursor.
    reads: list[Operation]


def list_readers(history: list[Operation]) -> list[Reader]:
    reads = defaultdict(list)
    for operation in history:
        if operation.kind == "read_changes":
            reads[operation.client].append(operation)
    return [Reader(each, reads[each.client]) for each in history
            if each.kind in ("change_cursor", "backup") and each.client in reads]


def list_changes(read: Operation) -> list[Change]:
    return [Change(kind, path, destination, entry) for (kind, destination), (path, entry)
            in zip(read.details.get("changes", ()), read.entries, strict=True)]


class Namespace:
    """The replay of docs/changes.md. The ancestors of trees in the trash are implicit."""

    def __init__(self, entries: list[tuple[str, Entry]]) -> None:
        self.entries: dict[str, Entry] = {}
        self._children: dict[str, set[str]] = defaultdict(set)
        for path, entry in entries:
            self._store_entry(path, entry)

    def find_missing_path(self, change: Change) -> Optional[str]:
        """Returns a path that must exist before `change`, but does not."""
        paths = [change.path.rpartition("/")[0] if change.kind in ("create", "mkdir")
                 else change.path, (change.destination or "").rpartition("/")[0]]
        return next((path for path in paths if path and path not in self.entries
                     and not path.startswith(TRASH_PREFIX)), None)

    def apply_change(self, change: Change) -> None:
        if change.kind in ("create", "mkdir", "update"):
            self._store_entry(change.path, change.entry)
            return
        subtree = self._remove_subtree(change.path)
        if change.destination:
            self._remove_subtree(change.destination)
            for path, entry in [*subtree, (change.path, change.entry)]:
                self._store_entry(change.destination + path.removeprefix(change.path), entry)

    def _store_entry(self, path: str, entry: Entry) -> None:
        self.entries[path] = entry
        self._children[path.rpartition("/")[0]].add(path)

    def _remove_subtree(self, path: str) -> list[tuple[str, Entry]]:
        self._children[path.rpartition("/")[0]].discard(path)
        removed = [(path, self.entries.pop(path))] if path in self.entries else []
        for child in list(self._children[path]):
            removed += self._remove_subtree(child)
        return removed


def find_replay_violations(reader: Reader, final_entries: dict[str, Entry]) -> Iterator[str]:
    """A backup has no ids and no versions, and a restore gives its trash other paths."""
    namespace = Namespace(reader.start.entries)
    for read in reader.reads:
        for change in list_changes(read):
            if missing_path := namespace.find_missing_path(change):
                yield f"{missing_path} does not exist before {change}"
            namespace.apply_change(change)
    if not reader.reads[-1].details.get("is_complete"):
        return
    trees = [final_entries, namespace.entries]
    if reader.start.kind == "backup":
        trees = [clear_fields({path: entry for path, entry in tree.items()
                               if is_at_or_below(path, reader.start.path)}, id=0, version=0)
                 for tree in trees]
    yield from find_differences("the replay", *trees)


def check_replay(history: list[Operation]) -> Verdict:
    """A replay from a cursor, onto the namespace at that cursor, gives the final namespace."""
    walks = [each for each in history if each.kind in ("final_walk", "final_trash")]
    final_entries = {path: entry for walk in walks for path, entry in walk.entries}
    readers = list_readers(history) if walks else []
    return Verdict(sum(bool(each.reads[-1].details.get("is_complete")) for each in readers),
                   f"complete replays of {len(readers)}",
                   [f"{reader.start.client}: {text}" for reader in readers
                    for text in find_replay_violations(reader, final_entries)])


def find_delivery_violations(reader: Reader, writes: list[Operation]) -> Iterator[str]:
    """Each acknowledged write appears once, at the latest in the next complete batch."""
    first_read_times_ns: dict[tuple[str, int], int] = {}
    for read in reader.reads:
        for change in list_changes(read):
            key = (change.kind, change.entry.write_token)
            # A clone repeats the tokens of its source, and the mount writes none.
            if key in first_read_times_ns and not change.path.startswith(DATASET_ROOT):
                first_read_times_ns[key] = -1
            first_read_times_ns.setdefault(key, read.invoked_ns)
    complete_times_ns = [each.invoked_ns for each in reader.reads
                         if each.details.get("is_complete")]
    for write in writes:
        read_ns = first_read_times_ns.get((write.kind, write.token), math.inf)
        index = bisect.bisect_right(complete_times_ns, write.returned_ns)
        if read_ns < 0:
            yield f"two changes for {write}"
        elif read_ns < math.inf and not write.may_have_applied:
            yield f"a change for the refused {write}"
        elif (write.result == "ok" and write.invoked_ns > reader.start.returned_ns
              and is_at_or_below(write.path, reader.start.path.rstrip("/"))
              and index < len(complete_times_ns) and read_ns > complete_times_ns[index]):
            yield f"the complete batch at {complete_times_ns[index]} lacks {write}"


def find_expiry_violations(reader: Reader, faults: list[Operation]) -> Iterator[str]:
    last_read = reader.reads[-1]
    caught_up_ns = max((each.invoked_ns for each in reader.reads
                        if each.details.get("is_complete")), default=reader.start.invoked_ns)
    if last_read.result == "cursor_expired" and not any(
            each.path in FAULTS_THAT_RESTART_ALL_REPLICAS and caught_up_ns <= each.returned_ns
            and each.invoked_ns <= last_read.returned_ns for each in faults):
        yield f"no fault explains {last_read}"


def check_delivery(history: list[Operation]) -> Verdict:
    writes = [each for each in history if each.token]
    faults = [each for each in history if each.kind == "fault"]
    readers = list_readers(history)
    return Verdict(sum(len(read.entries) for reader in readers for read in reader.reads), "changes",
                   [f"{reader.start.client}: {text}" for reader in readers for text in (
                       *find_delivery_violations(reader, writes),
                       *find_expiry_violations(reader, faults))])
