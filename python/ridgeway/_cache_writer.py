"""The files that simplecache and filecache open for writing to Ridgeway."""

from __future__ import annotations

import contextlib
import errno
import io
import os
import secrets
import tempfile
from collections.abc import Callable
from typing import Any, NamedTuple, NoReturn

from fsspec.implementations import cached
from fsspec.spec import AbstractFileSystem

from ridgeway import Entry
from ridgeway._new_object import StagedObject
from ridgeway._writers import FileWriter

# An older fsspec keeps no copy of a written file, and simplecache has no transaction of its own.
HAS_WRITE_CACHE = hasattr(cached, "WriteCachedTransaction")


class CacheEntry(NamedTuple):
    cache: AbstractFileSystem
    path: str  # Differs from Ridgeway's path if `cache` wraps a DirFileSystem.

    def get_local_path(self) -> str:
        name = self.cache.hash_name(self.path, getattr(self.cache, "same_names", None))
        return os.path.join(self.cache.storage[-1], name)


class CacheWriter(FileWriter):
    """A seekable FileWriter with a private staging file. Only its commit changes a cached copy."""

    _object: StagedObject

    def __init__(self, file_system: AbstractFileSystem, path: str, entry: Entry | None, mode: str,
                 autocommit: bool, cache_entries: list[CacheEntry]) -> None:
        """`cache_entries` has one item for each cache of a chain, from the outermost."""
        store = file_system.object_store
        super().__init__(file_system, store, path, entry, mode, autocommit)
        cache = cache_entries[0].cache
        self.cache_entries = cache_entries
        self.keeps_cached_copy = HAS_WRITE_CACHE and not cache.compression
        # Libraries take the names of archive members from `name`, so it keeps its last component.
        cache_directory, file_name = os.path.split(cache_entries[0].get_local_path())
        directory = cache_directory if HAS_WRITE_CACHE else tempfile.gettempdir()  # As in fsspec.
        self.name = os.path.abspath(f"{directory}/staging-{secrets.token_hex(8)}/{file_name}")
        self._predecessor: CacheWriter | None = None
        with self._discard_on_error():
            cache._mkcache()  # With the cache's permissions.
            self._output = self._object = StagedObject(store, file_system.client, self.name,
                                                       mode.replace("r", "w"))

    def __reduce_ex__(self, protocol: object) -> NoReturn:
        raise TypeError(f"cannot pickle the open writer of {self.path!r}; pickle the result of "
                        "fsspec.open instead")

    def is_complete(self) -> bool:
        return self.closed and not self._is_in_block

    def copy_from_predecessor(self, predecessor: CacheWriter) -> None:
        """The commit then requires the version that `predecessor` has committed."""
        self._predecessor = predecessor
        with self._discard_on_error():
            for block in predecessor._object.read_blocks():
                self.write(block)
        self._copied_bytes = self.written_bytes

    def start_compression(self, create_compressor: Callable[..., Any]) -> None:
        if "r" in self.mode:
            self.discard()
            raise ValueError(f"mode {self.mode!r} does not support compression")
        super().start_compression(create_compressor)

    def seekable(self) -> bool:
        return self.can_start_compression() or super().seekable()

    def readable(self) -> bool:
        return self.can_start_compression() and "+" in self.mode

    def tell(self) -> int:
        return self._object.tell() if self.can_start_compression() else super().tell()

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        return self._get_staging_file().seek(offset, whence)

    def truncate(self, size: int | None = None) -> int:
        return self._get_staging_file().truncate(size)

    def read(self, size: int | None = -1) -> bytes:
        return self._get_staging_file().read(size)

    def read1(self, size: int = -1) -> bytes:
        return self._get_staging_file().read1(size)

    def readline(self, size: int | None = -1) -> bytes:
        return self._get_staging_file().readline(size)

    def fileno(self) -> int:
        return self._get_staging_file().fileno()

    def flush(self) -> None:
        if self.is_pending() and not self.closed:
            with self._discard_on_error():
                self._object.file.flush()
        super().flush()

    def finalize(self) -> None:
        if self.is_pending():  # A cache may have removed its temporary directory by now.
            self._object.recover_staging_file()
        super().finalize()

    def commit(self) -> None:
        if not self.is_pending():
            return super().commit()
        # After an error too, since the outcome may be unknown.
        obsolete_paths = [entry.get_local_path() for entry in self.cache_entries]
        try:
            super().commit()
            # An unclosed file may have been merged, renamed or discarded.
            if self.keeps_cached_copy and not self.is_unclosed:
                with contextlib.suppress(OSError):
                    os.replace(self.name, obsolete_paths[0])
                    del obsolete_paths[0]
        finally:
            for local_path in obsolete_paths:
                with contextlib.suppress(OSError):
                    os.remove(local_path)
            self._object.delete_staging_file()

    def _get_staging_file(self) -> Any:
        if self.closed:
            raise ValueError("I/O operation on closed file")
        if not self.can_start_compression():
            raise io.UnsupportedOperation("a compressed file supports only sequential writes")
        return self._object.file

    def _get_expected_version(self) -> int | None:
        if self._predecessor is None:
            return super()._get_expected_version()
        if self._predecessor.committed_version is None:
            raise OSError(errno.ECANCELED, "the file extends a write that was not committed",
                          self.path)
        return self._predecessor.committed_version
