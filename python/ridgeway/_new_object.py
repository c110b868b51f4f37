"""The object that an fsspec writer fills."""

from __future__ import annotations

import atexit
import contextlib
import ctypes
import io
import os
import sys
import weakref
from collections.abc import Iterator
from typing import Any

from fsspec.spec import AbstractBufferedFile

from ridgeway import Client, Location
from ridgeway._native import get_fork_count
from ridgeway.object_store import (FsspecObjectStore, ObjectStore, ObjectWriter, _check_io_thread,
                                   _SyncingWriter)
from ridgeway.staging import StagingEntry

_open_object_writers: dict[int, ObjectWriter] = {}


def _leak_object_writers(writer_type: type = object) -> None:
    """At the exit, their finalizers would write to a parent's objects, or wait for a thread."""
    writers = [writer for writer in list(_open_object_writers.values())
               if isinstance(writer, writer_type)]
    ctypes.pythonapi.Py_IncRef(ctypes.py_object(writers))


os.register_at_fork(after_in_child=_leak_object_writers)
atexit.register(_leak_object_writers, AbstractBufferedFile)


class NewObject(io.RawIOBase):
    """An object that is created by its first byte. A compressor may close it, to no effect."""

    def __init__(self, store: ObjectStore, client: Client) -> None:
        self.locations: list[Location] = []
        self._client = client
        self._staging_entry: StagingEntry | None = None
        self._store = store
        self._writer: ObjectWriter | None = None
        self._size = 0
        self._fork_count = get_fork_count()
        self._is_complete = False
        self._is_remote = False

    def is_inherited(self) -> bool:
        return get_fork_count() != self._fork_count

    def writable(self) -> bool:
        return True

    def tell(self) -> int:
        return self._size

    def write(self, data: Any) -> int:
        data = data if isinstance(data, bytes) else memoryview(data).tobytes()
        # The finalizer of a discarded or inherited compressor writes its trailer.
        if data and not self._is_complete and not self.is_inherited():
            if self._writer is None:
                location, self._writer = self._store.create_object()
                self.locations.append(location)
                self._is_remote = isinstance(self._writer, AbstractBufferedFile)
                _open_object_writers[id(self)] = self._writer
                if not isinstance(self._writer, _SyncingWriter):
                    self._create_staging_entry()
            _check_io_thread(getattr(self._writer, "fs", None))
            self._writer.write(data)
            self._size += len(data)
        return len(data)

    def complete_object(self) -> None:
        """Returns when the object is durable."""
        self._is_complete = True
        writer, self._writer = self._writer, None
        if writer is not None:
            _check_io_thread(getattr(writer, "fs", None))
            try:
                with contextlib.closing(writer):
                    if isinstance(writer, _SyncingWriter):
                        writer.flush()
                        self._create_staging_entry()
            finally:
                _open_object_writers.pop(id(self), None)

    def guard_publication(self) -> contextlib.AbstractContextManager[None]:
        """Surrounds the call that gives the completed object to a file."""
        entry = self._staging_entry
        return entry.guard_publication() if entry else contextlib.nullcontext()

    def _create_staging_entry(self) -> None:
        """Call it before the bytes reach their location."""
        if isinstance(self._store, FsspecObjectStore):
            self._staging_entry = StagingEntry(self._store, self._client, self.locations[0])

    def delete_object(self) -> None:
        if self._is_remote and sys.is_finalizing():  # fsspec's I/O thread no longer runs.
            self._is_complete = True
            return
        # An error here would hide the cause of the deletion, and leaves only an unused object.
        with contextlib.suppress(Exception):
            self.complete_object()
        with contextlib.suppress(Exception):
            while self.locations:
                self._store.delete_object(self.locations.pop())
                if self._staging_entry is not None:
                    self._staging_entry.remove()


class StagedObject(NewObject):
    """Keeps its bytes at `staging_path`, in a new directory, and uploads them on completion."""

    def __init__(self, store: ObjectStore, client: Client, staging_path: str, mode: str) -> None:
        super().__init__(store, client)
        self._staging_path = staging_path
        os.makedirs(os.path.dirname(staging_path), mode=0o700)
        self.file: Any = open(staging_path, mode)
        # Neither the cycle collector nor a forked child may flush or close the file.
        _open_object_writers[id(self.file)] = self.file

    def tell(self) -> int:
        return super().tell() if self.file.closed else self.file.tell()

    def write(self, data: Any) -> int:
        if self._is_complete or self.is_inherited():
            return super().write(data)
        return self.file.write(data)

    def recover_staging_file(self) -> None:
        """Makes the bytes readable if the path of the open staging file has been removed."""
        if not self.file.closed and not os.path.exists(self._staging_path):
            descriptor = os.dup(self.file.fileno())
            weakref.finalize(self, os.close, descriptor)
            self._staging_path = f"/proc/self/fd/{descriptor}"

    def read_blocks(self) -> Iterator[bytes]:
        """Opens the path again, since a library that was given it may have replaced the file."""
        with open(self._staging_path, "rb") as source:
            while block := source.read(AbstractBufferedFile.DEFAULT_BLOCK_SIZE):
                yield block

    def complete_object(self) -> None:
        try:
            self.file.close()
        finally:
            _open_object_writers.pop(id(self.file), None)
        if not self._is_complete:
            for block in self.read_blocks():
                super().write(block)
        super().complete_object()

    def delete_object(self) -> None:
        self._is_complete = True
        super().delete_object()
        self.delete_staging_file()

    def delete_staging_file(self) -> None:
        with contextlib.suppress(OSError):
            os.remove(self._staging_path)
        with contextlib.suppress(OSError):
            os.rmdir(os.path.dirname(self._staging_path))
