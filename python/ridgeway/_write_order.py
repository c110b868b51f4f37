"""Tracks what a process does to a file while it has writers of it.

A finalizer runs late. Its writer must take effect as if at its `open`, and undo nothing newer.
"""

from __future__ import annotations

import itertools
import posixpath
import weakref
from typing import TYPE_CHECKING

from fsspec.spec import AbstractFileSystem

from ridgeway import Entry

if TYPE_CHECKING:
    from ridgeway._writers import FileWriter

_sequences = itertools.count()


class TrackedFile:
    """The state that a process's writers of one file share."""

    def __init__(self, path: str, entry: Entry | None) -> None:
        self.path: str | None = path  # Follows this process's `mv`. None after its `rm`.
        self.entry = entry  # As this process has opened or last stored it. None if it is missing.
        self.writers: weakref.WeakKeyDictionary[FileWriter, None] = weakref.WeakKeyDictionary()

    def has_contents_of(self, entry: Entry | None) -> bool:
        """Ignores the version, which `touch` changes. A missing file equals an empty one."""
        first, second = ((file.size, list(file.locations)) if file else (0, [])
                         for file in (self.entry, entry))
        return first == second


_tracked_files: weakref.WeakValueDictionary[tuple[object, str], TrackedFile]
_tracked_files = weakref.WeakValueDictionary()


def _get_key(file_system: AbstractFileSystem, path: str) -> tuple[object, str]:
    return file_system.storage_options.get("config"), posixpath.normpath("/" + path.lstrip("/"))


def record_move(file_system: AbstractFileSystem, source: str, destination: str | None) -> None:
    """Records the rename of a file or directory, or its removal if `destination` is None."""
    if not _tracked_files:
        return
    config, source = _get_key(file_system, source)
    if destination is not None:
        _, destination = _get_key(file_system, destination)
        if destination == source:
            return
        record_move(file_system, destination, None)
    for reference in _tracked_files.valuerefs():
        file = reference()
        if (file and (path := file.path) and f"{path}/".startswith(f"{source}/")
                and _tracked_files.get((config, path)) is file):
            _tracked_files.pop((config, path), None)
            file.path = destination and destination + path[len(source):]
            if file.path:
                _tracked_files[config, file.path] = file


class WriteOrder:
    """What the other writers of this process have done to the file of `writer`."""

    def __init__(self, writer: FileWriter, entry: Entry | None) -> None:
        key = _get_key(writer.fs, writer.path)
        file = _tracked_files.get(key)
        if file is None or not file.has_contents_of(entry):
            file = _tracked_files[key] = TrackedFile(key[1], entry)
        file.entry = entry  # The contents are equal, but the version may be newer.
        self.file = file
        self.appended_bytes = 0  # At the end of the file, from writers that were opened later.
        # `writer.written_bytes` at the last overwrite by a later and by a closed earlier writer.
        self.overwritten_offset: int | None = None
        self.earlier_close_offset: int | None = None
        self._opened_path = file.path
        self._sequence = next(_sequences)

    def record_commit(self, writer: FileWriter, entry: Entry) -> None:
        file = self.file
        if not writer.is_unclosed and file.path != self._opened_path:
            return  # `close` does not follow a rename, so `entry` is another file.
        file.writers.pop(writer, None)
        for reference in file.writers.keyrefs():
            if (other := reference()) is None:
                continue
            is_earlier = other.order._sequence < self._sequence
            if is_earlier and "a" in writer.mode:
                other.order.appended_bytes += entry.size - (file.entry.size if file.entry else 0)
            elif is_earlier:
                other.order.overwritten_offset = other.written_bytes
            elif not writer.is_unclosed and "a" not in writer.mode:
                other.order.earlier_close_offset = other.written_bytes
                other.order.appended_bytes = 0
        file.entry = entry
