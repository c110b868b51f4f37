"""The contents of a file, and the files that the fsspec file system opens for reading."""

from __future__ import annotations

import errno
from typing import Any

from fsspec.spec import AbstractBufferedFile, AbstractFileSystem

from ridgeway import Entry
from ridgeway.object_store import ObjectStore


class Contents:
    """The first `entry.size` bytes of the concatenation of a file's objects."""

    def __init__(self, store: ObjectStore, path: str, entry: Entry) -> None:
        if entry.type == "directory":
            raise IsADirectoryError(errno.EISDIR, "Is a directory", path)
        self.entry = entry
        self._store = store
        self._path = path
        self._locations = entry.locations
        self._object_sizes = {0: entry.size} if len(self._locations) == 1 else {}

    def read_range(self, start: int | None, end: int | None) -> bytes:
        """`start` and `end` are the bounds of a slice."""
        start, end, _ = slice(start, end).indices(self.entry.size)
        parts = []
        offset = 0
        for index, location in enumerate(self._locations):
            if max(offset, start) >= end:
                break
            try:
                size = self._get_object_size(index)
                if start < offset + size and size > 0:
                    parts.append(self._store.read_range(location, max(start - offset, 0),
                                                        min(end - offset, size)))
            except (FileNotFoundError, IsADirectoryError, NotADirectoryError, KeyError) as error:
                # fsspec and its mappers take these errors for a path that does not exist.
                raise OSError(errno.EIO, f"the store lacks the file's object {location.server}:"
                                         f"{location.object}", self._path) from error
            offset += size
        data = b"".join(parts)
        if len(data) != max(end - start, 0):
            raise OSError(errno.EIO, f"the file's objects have {len(data)} bytes from offset "
                                     f"{start}, expected {end - start}", self._path)
        return data

    def _get_object_size(self, index: int) -> int:
        if index not in self._object_sizes:
            self._object_sizes[index] = self._store.get_size(self._locations[index])
        return self._object_sizes[index]


class FileReader(AbstractBufferedFile):
    """Reads the version of a file that was current when it was opened."""

    def __init__(self, file_system: AbstractFileSystem, path: str, contents: Contents,
                 details: dict[str, Any], options: dict[str, Any]) -> None:
        self._contents = contents
        self._options = options
        self.details = details
        super().__init__(file_system, path, "rb", **{**options, "size": contents.entry.size})

    def __reduce__(self) -> tuple[Any, ...]:
        arguments = (self.fs, self.path, self._contents, self.details, self._options)
        return type(self), arguments, {"loc": self.loc}

    def _fetch_range(self, start: int, end: int) -> bytes:
        return self._contents.read_range(start, end)
