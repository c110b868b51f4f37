"""The public Python client, with every call recorded."""

import errno
import os
import random
import time
from pathlib import Path
from typing import Any, Callable, Iterable, Optional

import ridgeway

from ..history import (ATTRIBUTE_NAMES, DEFAULT_TIMEOUT_S, SERVER_COUNT, Entry, HistoryWriter,
                       Operation)

ERROR_NAMES = {
    errno.ENOENT: "not_found", errno.EEXIST: "exists", errno.ENOTDIR: "not_a_directory",
    errno.EISDIR: "is_a_directory", errno.ENOTEMPTY: "not_empty", errno.EINVAL: "invalid_argument",
    errno.EDQUOT: "quota_exceeded", errno.EROFS: "read_only",
}
ERROR_CLASS_NAMES = {
    ridgeway.UnavailableError: "unavailable", ridgeway.OutcomeUnknownError: "outcome_unknown",
    ridgeway.VersionMismatchError: "version_mismatch", PermissionError: "permission_denied",
}
FORWARDED_ARGUMENTS = ("replace", "if_version", "max_staleness", "permanent")


def generate_token() -> int:
    """Tokens lie below the current time in nanoseconds, so no default `mtime_ns` equals one."""
    return random.getrandbits(60) | 1


def get_error_name(error: OSError) -> str:
    return ERROR_CLASS_NAMES.get(type(error), ERROR_NAMES.get(error.errno, repr(error)))


def derive_attributes(kind: str, token: int) -> dict[str, Any]:
    """An update names only some attributes, so it must keep the others."""
    attributes: dict[str, Any] = {"gid": token >> 28, "user_attributes": {"token": str(token)}}
    if kind != "update":
        attributes |= {"mode": token % 0o10000, "uid": token % 2**32}
    if kind == "create":
        attributes["layout"] = ("copies", "concatenation")[token >> 1 & 1]
    return attributes


def convert_attributes(entry: Any) -> Optional[dict[str, Any]]:
    """An entry of release 0.2.0 has none of the properties."""
    attributes = {name: value for name in ATTRIBUTE_NAMES
                  if (value := getattr(entry, name, None)) is not None
                  and value is not False and value != {}}
    if "layout" in attributes:
        attributes["layout"] = entry.layout.kind
    if "user_attributes" in attributes:
        attributes["user_attributes"] = {
            name: os.fsdecode(value) for name, value in entry.user_attributes.items()}
    return attributes or None


def convert_entry(entry: Any) -> Entry:
    return Entry(entry.id, entry.type, entry.size, entry.mtime_ns, entry.version,
                 [[location.server, location.object] for location in entry.locations],
                 convert_attributes(entry))


class RecordingClient:
    def __init__(self, config: Path, writer: HistoryWriter, workload: str,
                 timeout_s: float = DEFAULT_TIMEOUT_S, writes_attributes: bool = False) -> None:
        self.client = ridgeway.Client(config, timeout=timeout_s)
        self.writes_attributes = writes_attributes
        self._writer = writer
        self._workload = workload
        self._timeout_s = timeout_s
        self._name = f"{random.getrandbits(32):08x}"

    def call(self, kind: str, path: str, key: str = "", destination: str = "",
             **details: Any) -> Operation:
        """Calls the method `kind`. An update keeps the server of `details["creation_token"]`.

        A written file gets one new location, followed by `details["kept_locations"]`.
        """
        operation = self._begin_operation(kind, path, key, details)
        operation.destination = destination
        arguments = {name: details[name] for name in FORWARDED_ARGUMENTS if name in details}
        if kind in ("create", "mkdir", "update"):
            arguments["mtime_ns"] = operation.token = generate_token()
        if operation.token and self.writes_attributes:
            attributes = operation.details["attributes"] = derive_attributes(kind, operation.token)
            arguments |= attributes | {"user_attributes": {"token": b"%d" % operation.token}}
        if kind in ("create", "update"):
            server = details.get("creation_token", operation.token) % SERVER_COUNT
            arguments["locations"] = [(server, operation.token), *details.get("kept_locations", ())]
        if kind == "create":
            arguments["size"] = operation.token
        paths = (path, destination) if destination else (path,)
        try:
            result = getattr(self.client, kind)(*paths, **arguments)
        except OSError as error:
            result = error
        return self._finish_operation(operation, result, time.monotonic_ns())

    def call_batch(self, kind: str, paths: list[str], has_keys: bool = True) -> list[Operation]:
        """Calls `lookup_many`, `create_many` or `delete_many`. A file's name is its key."""
        operations = [
            self._begin_operation(kind, path, path.rpartition("/")[2] if has_keys else "", {})
            for path in paths]
        items: list[Any] = paths
        if kind == "create":
            for operation in operations:
                operation.token = generate_token()
            items = [(each.path, each.token, [(each.token % SERVER_COUNT, each.token)])
                     for each in operations]
        return self._send_batch(kind, operations, items)

    def call_update_batch(self, versions: dict[str, int], key: str) -> list[Operation]:
        """Calls `update_many` for the paths of `versions`, each with its `if_version`."""
        operations, items = [], []
        for path, version in versions.items():
            operations.append(self._begin_operation("update", path, key, {"if_version": version}))
            operations[-1].token = token = generate_token()
            items.append((path, {"if_version": version, "mtime_ns": token,
                                 "locations": [(token % SERVER_COUNT, token)]}))
        return self._send_batch("update", operations, items)

    def _send_batch(self, kind: str, operations: list[Operation],
                    items: list[Any]) -> list[Operation]:
        try:
            results = getattr(self.client, kind + "_many")(items)
        except ridgeway.UnavailableError as error:
            results = [error] * len(items)
        returned_ns = time.monotonic_ns()
        for operation, result in zip(operations, results, strict=True):
            if result is None:
                operation.result = "not_found"
            self._finish_operation(operation, result, returned_ns)
        return operations

    def record_listing(self, path: str) -> Operation:
        return self.record_scan("list", path, {}, lambda: (
            (f"{path}/{entry.name}", entry) for entry in self.client.list(path)))

    def record_walk(self, kind: str, path: str, server: Optional[int] = None) -> Operation:
        return self.record_scan(kind, path, {"server": server},
                                lambda: self.client.walk(path, server=server))

    def record_scan(self, kind: str, path: str, details: dict[str, Any],
                    start_scan: Callable[[], Iterable[tuple[Any, Any]]]) -> Operation:
        operation = self._begin_operation(kind, path, "", details)
        result = None
        try:
            for entry_path, entry in start_scan():
                operation.entries.append((entry_path, convert_entry(entry)))
        except OSError as error:
            result = error
        return self._finish_operation(operation, result, time.monotonic_ns())

    def _begin_operation(self, kind: str, path: str, key: str,
                         details: dict[str, Any]) -> Operation:
        return Operation(kind, path, time.monotonic_ns(), workload=self._workload, key=key,
                         client=f"{os.getpid()}-{self._name}",
                         details={**details, "timeout_s": self._timeout_s})

    def _finish_operation(self, operation: Operation, result: Any, returned_ns: int) -> Operation:
        operation.returned_ns = returned_ns
        if isinstance(result, OSError):
            operation.result = get_error_name(result)
        elif result is not None:
            operation.entry = convert_entry(result)
        self._writer.append(operation)
        return operation
