"""The record of a run: JSON Lines files with one operation on each line."""

import json
import os
from dataclasses import dataclass, field, fields
from pathlib import Path
from typing import Any, NamedTuple, Optional

FORMAT_VERSION = 1
MILLISECOND_NS = 1_000_000
SERVER_COUNT = 7
DEFAULT_TIMEOUT_S = 10.0
WRITE_KINDS = frozenset({"create", "mkdir", "update", "rename", "delete", "rmdir", "remove_tree"})
ATTRIBUTE_NAMES = ("mode", "uid", "gid", "user_attributes", "layout", "link_target", "is_shared")
TIMEOUT_RESULTS = frozenset({"unavailable", "outcome_unknown"})


class Entry(NamedTuple):
    """An observed entry. A backup has no `id` and no `version`; both are 0 there."""

    id: int
    type: str
    size: int
    mtime_ns: int
    version: int
    locations: list[list[int]]
    attributes: Optional[dict[str, Any]] = None  # Those that it has, as `export` prints them.

    @property
    def creation_token(self) -> int:
        """The token of the write that created the entry. No update changes it."""
        return self.size if self.type == "file" else self.mtime_ns

    @property
    def write_token(self) -> int:
        """The token of the last write to the entry."""
        return self.locations[0][1] if self.locations else self.mtime_ns


@dataclass(slots=True)
class Operation:
    """A client call, a command, a fault or a measurement, on the machine's monotonic clock.

    Operations with the same non-empty `key` form one object for the linearizability check.
    `token` is unique to a write, which stores it as `mtime_ns` (except in a batch) and as the
    object of the file's location. A create also stores it as `size`.
    """

    kind: str
    path: str = ""
    invoked_ns: int = 0
    returned_ns: int = 0
    result: str = "ok"
    workload: str = ""
    client: str = ""
    key: str = ""
    token: int = 0
    destination: str = ""
    entry: Optional[Entry] = None
    entries: list[tuple[str, Entry]] = field(default_factory=list)
    details: dict[str, Any] = field(default_factory=dict)

    @property
    def may_have_applied(self) -> bool:
        return self.result in ("ok", "outcome_unknown")

    def overlaps(self, other: "Operation") -> bool:
        return self.invoked_ns <= other.returned_ns and other.invoked_ns <= self.returned_ns

    def is_within(self, other: "Operation") -> bool:
        return other.invoked_ns <= self.invoked_ns and self.returned_ns <= other.returned_ns

    def __str__(self) -> str:
        parts = (self.client, self.kind, self.path, self.destination, self.details,
                 f"[{self.invoked_ns}, {self.returned_ns}] -> {self.result}", self.entry)
        return " ".join(str(part) for part in parts if part)


class HistoryWriter:
    """Appends each operation with one system call, so threads and forked children can share it."""

    def __init__(self, directory: Path, name: str) -> None:
        self.path = directory / f"{name}.v{FORMAT_VERSION}.jsonl"
        self._descriptor = os.open(self.path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)

    def append(self, operation: Operation) -> None:
        values = {each.name: value for each in fields(operation)
                  if (value := getattr(operation, each.name))}
        line = (json.dumps(values) + "\n").encode()
        if os.write(self._descriptor, line) != len(line):
            raise OSError(f"short write of a history line of {len(line)} bytes")


def parse_operation(line: str) -> Operation:
    operation = Operation(**json.loads(line))
    if operation.entry:
        operation.entry = Entry(*operation.entry)
    operation.entries = [(path, Entry(*entry)) for path, entry in operation.entries]
    return operation


def load_operations(path: Path, kind: str) -> list[Operation]:
    """Skips a last line that another process is still appending."""
    with path.open() as lines:
        return [parse_operation(line) for line in lines
                if line.startswith(f'{{"kind": "{kind}"') and line.endswith("\n")]


def load_history(directory: Path) -> list[Operation]:
    """Returns the operations of all files in `directory`, ordered by invocation."""
    operations: list[Operation] = []
    for path in directory.glob(f"*.v{FORMAT_VERSION}.jsonl"):
        with path.open() as lines:
            operations.extend(map(parse_operation, lines))
    return sorted(operations, key=lambda operation: operation.invoked_ns)
