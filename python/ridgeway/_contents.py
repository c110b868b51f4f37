"""The open files of the fsspec file system."""

from __future__ import annotations

import contextlib
import errno
import io
import os
import posixpath
from collections.abc import Iterator
from typing import Any

from fsspec.spec import AbstractBufferedFile, AbstractFileSystem

from ridgeway import Entry, Location, OutcomeUnknownError
from ridgeway.object_store import ObjectStore, ObjectWriter


class Contents:
    """The first `entry.size` bytes of the concatenation of a file's objects."""

    def __init__(self, store: ObjectStore, path: str, entry: Entry) -> None:
        if entry.type == "directory":
            raise IsADirectoryError(errno.EISDIR, "Is a directory", path)
        self.entry = entry
        self._store = store
        self._path = path
        self._locations = entry.locations
        self._object_sizes = [entry.size] if len(self._locations) == 1 else []

    def read_range(self, start: int | None, end: int | None) -> bytes:
        """`start` and `end` are the bounds of a slice."""
        start, end, _ = slice(start, end).indices(self.entry.size)
        parts = []
        offset = 0
        for index, location in enumerate(self._locations):
            if max(offset, start) >= end:
                break
            size = self._get_object_size(index)
            if start < offset + size and size > 0:
                parts.append(self._store.read_range(location, max(start - offset, 0),
                                                    min(end - offset, size)))
            offset += size
        data = b"".join(parts)
        if len(data) != max(end - start, 0):
            raise OSError(errno.EIO, f"the file's objects have {len(data)} bytes from offset "
                                     f"{start}, expected {end - start}", self._path)
        return data

    def _get_object_size(self, index: int) -> int:
        if index == len(self._object_sizes):
            self._object_sizes.append(self._store.get_size(self._locations[index]))
        return self._object_sizes[index]


class FileReader(AbstractBufferedFile):
    """Reads the version of a file that was current when it was opened."""

    def __init__(self, file_system: AbstractFileSystem, path: str, contents: Contents,
                 **options: Any) -> None:
        self._contents = contents
        super().__init__(file_system, path, "rb", **{**options, "size": contents.entry.size})

    def _fetch_range(self, start: int, end: int) -> bytes:
        return self._contents.read_range(start, end)


class FileWriter(io.BufferedIOBase):
    """Writes one new object, and then gives it the file's name with one write to the service.

    After an error of `write`, or an exception in its `with` block, it changes nothing. In a
    forked child it is closed, and leaves the object to the parent.
    """

    def __init__(self, file_system: AbstractFileSystem, store: ObjectStore, path: str, mode: str,
                 autocommit: bool) -> None:
        self.fs = file_system
        self.path = path
        self.mode = mode
        self._store = store
        self._autocommit = autocommit
        self._locations: list[Location] = []  # Until the service may have them.
        self._writer: ObjectWriter | None = None
        self._size = 0
        self._appended_version: int | None = None
        self._is_finished = False
        self._owner_pid = os.getpid()

    @property
    def closed(self) -> bool:
        return super().closed or os.getpid() != self._owner_pid

    def __exit__(self, exception_type: object, *details: object) -> None:
        self.close() if exception_type is None else self.discard()

    def writable(self) -> bool:
        return True

    def tell(self) -> int:
        return self._size

    def write(self, data: Any) -> int:
        if self.closed:
            raise ValueError("write to closed file")
        data = data if isinstance(data, bytes) else memoryview(data).tobytes()
        with self._discard_on_error():
            if data and self._writer is None:
                location, self._writer = self._store.create_object()
                self._locations.append(location)
            if self._writer is not None:
                self._writer.write(data)
        self._size += len(data)
        return len(data)

    def copy_from(self, contents: Contents) -> None:
        """In mode "ab", the commit then fails if the file has changed since `contents`."""
        block_bytes = AbstractBufferedFile.DEFAULT_BLOCK_SIZE
        with self._discard_on_error():
            for offset in range(0, contents.entry.size, block_bytes):
                self.write(contents.read_range(offset, offset + block_bytes))
        if self.mode == "ab":
            self._appended_version = contents.entry.version

    def close(self) -> None:
        self.commit() if self._autocommit else self._close_object()

    def commit(self) -> None:
        """Creates or replaces the file. An fsspec transaction calls it at its end."""
        self._close_object()
        if self._is_finished or os.getpid() != self._owner_pid:
            return
        self._is_finished = True
        locations, self._locations = self._locations, []
        try:
            self._store_entry(locations)
        except OSError as error:
            if not isinstance(error, OutcomeUnknownError):
                self._locations = locations
                self.discard()
            raise

    def discard(self) -> None:
        """Deletes the object, unless a file may have it."""
        if os.getpid() != self._owner_pid:
            return
        self._is_finished = True
        writer, self._writer = self._writer, None
        super().close()
        # An error here would hide the cause of the discard, and leaves only an unused object.
        with contextlib.suppress(Exception):
            if writer is not None:
                writer.close()
        with contextlib.suppress(Exception):
            while self._locations:
                self._store.delete_object(self._locations.pop())

    @contextlib.contextmanager
    def _discard_on_error(self) -> Iterator[None]:
        try:
            yield
        except BaseException:
            self.discard()
            raise

    def _close_object(self) -> None:
        if self.closed:
            return
        writer, self._writer = self._writer, None
        super().close()
        if writer is not None:
            with self._discard_on_error():
                writer.close()

    def _store_entry(self, locations: list[Location]) -> None:
        client = self.fs.client
        if self._appended_version is not None:
            client.update(self.path, self._size, locations, if_version=self._appended_version)
            return
        try:
            client.create(self.path, self._size, locations, replace=self.mode == "wb")
        except FileNotFoundError:
            client.mkdir(posixpath.dirname(self.path), parents=True, exist_ok=True)
            client.create(self.path, self._size, locations, replace=self.mode == "wb")
