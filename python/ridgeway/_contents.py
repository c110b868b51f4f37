"""The contents of a file, and the files that the fsspec file system opens for reading."""

from __future__ import annotations

import errno
import functools
import io
import tempfile
from typing import Any

from fsspec.caching import MMapCache
from fsspec.spec import AbstractBufferedFile, AbstractFileSystem

from ridgeway import Entry
from ridgeway._errors import is_refusal
from ridgeway._links import LinkFollower
from ridgeway.object_store import ObjectStore

# Objects that differ within this many bytes from their start are not copies.
_COMPARED_BYTE_COUNT = 65536

# A mount changes this user attribute with each overwrite, which may keep the size and the time.
GENERATION_ATTRIBUTE = "ridgeway.generation"


def _identify_bytes(entry: Entry) -> tuple[object, ...]:
    generation = (entry.user_attributes or {}).get(GENERATION_ATTRIBUTE)
    return entry.id, entry.size, entry.mtime_ns, generation


class Contents:
    """The first `entry.size` bytes of any of a file's copies, or of its combined objects.

    The entry's layout takes precedence over that of the store.
    """

    _follower: LinkFollower | None = None  # A pickle of release 0.2.0 has neither.
    _repaired: Contents | None = None

    def __init__(self, store: ObjectStore, path: str, entry: Entry,
                 follower: LinkFollower | None = None) -> None:
        """With a `follower`, a failed read follows a repair of the file's locations."""
        if entry.type == "directory":
            raise IsADirectoryError(errno.EISDIR, "Is a directory", path)
        self.entry = entry
        self._store = store
        self._path = path
        self._follower = follower
        self._locations = entry.locations
        self._layout = entry.layout
        self._object_sizes = {0: entry.size} if len(self._locations) == 1 else {}
        self._copy_index = 0  # Of the last copy that could be read.

    def __getstate__(self) -> dict[str, Any]:
        """Each unpickled follower would open a client. FileReader sets its file system's."""
        return {**vars(self), "_follower": None}

    def read_range(self, start: int | None, end: int | None) -> bytes:
        """`start` and `end` are the bounds of a slice."""
        contents = self._repaired or self
        try:
            return contents._read_objects(start, end)
        except OSError:
            entry = self._find_repair()
            if entry is None or entry.locations == contents._locations:
                raise
        self._repaired = contents = Contents(self._store, self._path, entry)
        return contents._read_objects(start, end)

    def _find_repair(self) -> Entry | None:
        """Returns the file's current entry if it has the same bytes."""
        try:
            entry = self._follower.lookup(self._path) if self._follower else None
        except OSError as error:
            if not is_refusal(error):
                raise
            return None
        return entry if entry and _identify_bytes(entry) == _identify_bytes(self.entry) else None

    def _read_objects(self, start: int | None, end: int | None) -> bytes:
        start, end, _ = slice(start, end).indices(self.entry.size)
        if start >= end:
            return b""
        layout = self._layout.kind if self._layout else getattr(self._store, "layout", None)
        if layout == "copies":
            return self._read_any_copy(start, end)
        try:
            if self._layout and layout == "stripes" and self._locations:
                return self._read_stripes(start, end, self._layout.stripe_bytes)
            if layout != "concatenation" and not self._is_unambiguous(end):
                raise OSError(errno.EIO, "the file's first object is short, and the others may be "
                              "copies or its continuation; give the file or the object store the "
                              "layout 'copies' or 'concatenation'", self._path)
            return self._check_length(self._read_concatenation(start, end), start, end)
        except (FileNotFoundError, IsADirectoryError, NotADirectoryError, KeyError) as error:
            # fsspec and its mappers take these errors for a path that does not exist.
            raise OSError(errno.EIO, f"the store lacks one of the file's objects: {error}",
                          self._path) from error

    def _read_any_copy(self, start: int, end: int) -> bytes:
        last_error = None
        for index in (*range(self._copy_index, len(self._locations)), *range(self._copy_index)):
            try:
                data = self._store.read_range(self._locations[index], start, end)
                self._check_length(data, start, end)
            except (OSError, KeyError) as error:
                last_error = error
            else:
                self._copy_index = index
                return data
        raise OSError(errno.EIO, f"none of the file's {len(self._locations)} copies has the bytes "
                                 f"from offset {start} to {end}", self._path) from last_error

    def _read_concatenation(self, start: int, end: int) -> bytes:
        if self._locations and end > self._get_object_size(0):
            self._check_total_size()
        parts = []
        offset = 0
        for index, location in enumerate(self._locations):
            if offset >= end:
                break
            size = self._get_object_size(index)
            if start < offset + size and size > 0:
                parts.append(self._store.read_range(location, max(start - offset, 0),
                                                    min(end - offset, size)))
            offset += size
        return b"".join(parts)

    def _check_total_size(self) -> None:
        """Any object may be the short one, so only the first has a known offset then."""
        total_bytes = 0
        for index in range(len(self._locations)):
            total_bytes += self._get_object_size(index)
            if total_bytes >= self.entry.size:
                return
        self._object_sizes.clear()  # The store may be repaired.
        raise OSError(errno.EIO, f"the file's objects have {total_bytes} bytes, expected "
                                 f"{self.entry.size}", self._path)

    def _read_stripes(self, start: int, end: int, stripe_bytes: int) -> bytes:
        """Reads one range of each object."""
        row_bytes = stripe_bytes * len(self._locations)

        def get_object_offset(index: int, file_offset: int) -> int:
            row, row_offset = divmod(file_offset, row_bytes)
            return row * stripe_bytes + min(max(row_offset - index * stripe_bytes, 0), stripe_bytes)

        ranges = []
        for index, location in enumerate(self._locations):
            first, last = get_object_offset(index, start), get_object_offset(index, end)
            data = self._store.read_range(location, first, last) if first < last else b""
            ranges.append(io.BytesIO(self._check_length(data, first, last)))
        return b"".join(
            ranges[block % len(ranges)].read((block + 1) * stripe_bytes
                                             - max(block * stripe_bytes, start))
            for block in range(start // stripe_bytes, -(-end // stripe_bytes)))

    def _is_unambiguous(self, end: int) -> bool:
        """True if the bytes before offset `end` cannot depend on the layout."""
        sizes = map(self._get_object_size, range(len(self._locations)))
        return len(self._locations) < 2 or end <= next(filter(None, sizes), end) or self._has_parts

    @functools.cached_property
    def _has_parts(self) -> bool:
        """True if no object is a complete copy, and they are not all truncated copies either."""
        sizes = [self._get_object_size(index) for index in range(len(self._locations))]
        if max(sizes) >= self.entry.size:
            return False
        heads = (self._store.read_range(location, 0, min(size, _COMPARED_BYTE_COUNT))
                 for location, size in zip(self._locations, sizes) if size > 0)
        first_head = next(heads)
        return any(head[:len(first_head)] != first_head[:len(head)] for head in heads)

    def _check_length(self, data: bytes, start: int, end: int) -> bytes:
        if len(data) != end - start:
            raise OSError(errno.EIO, f"the file's objects have {len(data)} bytes from offset "
                                     f"{start}, expected {end - start}", self._path)
        return data

    def _get_object_size(self, index: int) -> int:
        if index not in self._object_sizes:
            self._object_sizes[index] = self._store.get_size(self._locations[index])
        return self._object_sizes[index]


class _RetryableMMapCache(MMapCache):
    """MMapCache adds to `blocks` before a fetch, so after an error it would return zeros."""

    def _fetch(self, start: int | None, end: int | None) -> bytes:
        try:
            return super()._fetch(start, end)
        except BaseException:
            self.blocks.clear()
            raise


class FileReader(AbstractBufferedFile):
    """Reads the version of a file that was current when it was opened."""

    def __init__(self, file_system: AbstractFileSystem, path: str, contents: Contents,
                 details: dict[str, Any], options: dict[str, Any]) -> None:
        self._contents = contents
        contents._follower = file_system._follower
        self._options = options
        self.details = details
        super().__init__(file_system, path, "rb", **{**options, "size": contents.entry.size})
        if options.get("cache_type") == "mmap":
            self.cache = _RetryableMMapCache(self.blocksize, self._fetch_range, self.size,
                                             **(options.get("cache_options") or {}))

    def cache_blocks_in(self, directory: str) -> None:
        """Keeps the fetched blocks in an unlinked sparse file, which no other reader shares."""
        with tempfile.NamedTemporaryFile(dir=directory, prefix="staging-") as file:
            file.truncate(self.size)
            # A bound method of `self` would form a cycle, which keeps an unclosed reader's blocks.
            self.cache = _RetryableMMapCache(self.blocksize, self._contents.read_range, self.size,
                                             file.name)

    def __reduce__(self) -> tuple[Any, ...]:
        arguments = (self.fs, self.path, self._contents, self.details, self._options)
        return type(self), arguments, {"loc": self.loc}

    def _fetch_range(self, start: int, end: int) -> bytes:
        return self._contents.read_range(start, end)
