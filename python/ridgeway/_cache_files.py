"""Makes fsspec's caches write to Ridgeway with Ridgeway's writers and transactions.

fsspec's own writers modify the cached copy, which may be stale, and which all writers share.
"""

from __future__ import annotations

import contextlib
import functools
import os
import secrets
from collections.abc import Callable
from typing import Any, NamedTuple

from fsspec.compression import compr
from fsspec.core import get_compression
from fsspec.implementations.cached import (CachingFileSystem, SimpleCacheFileSystem,
                                           WholeFileCacheFileSystem)
from fsspec.spec import AbstractFileSystem

from ridgeway._cache_writer import HAS_WRITE_CACHE, CacheEntry, CacheWriter
from ridgeway._call_stack import is_called_by_zip_file_system
from ridgeway._contents import FileReader
from ridgeway._links import MISSING_PATH_ERRNOS
from ridgeway._transaction import PendingFiles, Transaction
from ridgeway._wrappers import (create_uncommitted_append_error, delegate_method,
                                find_wrapped_ridgeway, list_layer_paths, list_layers)
from ridgeway._writers import FileWriter, adapt_codecs, open_writer

_MAX_DOWNLOAD_ATTEMPT_COUNT = 3


class _ListedFile(NamedTuple):
    """The attributes of an uncommitted file that simplecache's `ls` and `info` read."""

    path: str
    fn: str
    closed: bool
    tell: Callable[[], int]
    size: None = None


class _SimpleCacheTransaction(Transaction):
    """Defers only the files that are written through the cache."""

    @property
    def files(self) -> list[_ListedFile]:
        writers = {entry.path: file for file, _ in self.find_readable_files().files
                   if isinstance(file, CacheWriter) and file.is_pending()
                   for entry in file.cache_entries if entry.cache.transaction is self}
        return [_ListedFile(path, file.name, file.closed, file.tell)
                for path, file in writers.items()]

    @files.setter
    def files(self, files: object) -> None:
        """Ignores the assignment in the constructor of fsspec's Transaction."""


def _get_simplecache_transaction(cache: AbstractFileSystem) -> Transaction:
    attributes = object.__getattribute__(cache, "__dict__")  # A cache forwards `vars`.
    if "_ridgeway_transaction" not in attributes:
        attributes.setdefault("_ridgeway_transaction",
                              _SimpleCacheTransaction(cache, _list_transactions(cache.fs)))
        cache._intrans = True  # Makes `ls` and `info` read `files`.
    return attributes["_ridgeway_transaction"]


def _list_transactions(file_system: AbstractFileSystem) -> list[Transaction]:
    """Returns the transactions that a write to `file_system` can join, from the outermost layer."""
    layers = list_layers(file_system)
    return [layer.transaction for layer in layers if layer is layers[-1]
            or (HAS_WRITE_CACHE and isinstance(layer, SimpleCacheFileSystem))]


def _select_transactions(cache: AbstractFileSystem) -> list[Transaction]:
    """Prefers the transactions that the calling thread or task has started."""
    transactions = [transaction for transaction in _list_transactions(cache)
                    if transaction.is_open()]
    return [transaction for transaction in transactions
            if transaction.is_started_by_caller()] or transactions


def _resolve_path(cache: AbstractFileSystem, path: str) -> tuple[str, list[CacheEntry]]:
    """Returns Ridgeway's path for `path`, and its entry in each whole-file cache of the chain."""
    paths = list_layer_paths(cache, path)
    return paths[-1], [CacheEntry(layer, layer_path)
                       for layer, layer_path in zip(list_layers(cache), paths)
                       if isinstance(layer, WholeFileCacheFileSystem)]


def _list_writers(pending_groups: list[PendingFiles], path: str) -> list[FileWriter]:
    """Returns the uncommitted writers of `path`, from the one that commits last."""
    return [file for group in pending_groups for file in reversed(group.list_files(path))
            if file.is_pending()]


def _open_cache_writer(cache: AbstractFileSystem, path: str, mode: str, block_size: object = None,
                       autocommit: bool = True, joins_transaction: bool = True,
                       **options: Any) -> FileWriter:
    file_system = list_layers(cache)[-1]
    path, entries = _resolve_path(cache, path)
    if not entries:
        return file_system._open(path, mode, autocommit, joins_transaction=joins_transaction)
    file_system._check_writable(path)
    if "r" in mode and any(get_compression(path, entry.cache.compression) for entry in entries):
        raise ValueError(f"mode {mode!r} does not support a cache with compression")
    if mode == "ab" and is_called_by_zip_file_system("__init__"):
        raise ValueError("a zip archive needs a file in mode 'r+b', not 'ab', to keep its members")
    adapt_codecs()
    pending_groups = [group for transaction in _select_transactions(cache)
                      if joins_transaction and (group := transaction.find_pending_files())]
    path, entry = file_system._resolve_written_path(path, mode)
    predecessor = contents = None
    if "x" not in mode and "w" not in mode:
        predecessor = next(iter(_list_writers(pending_groups, path)), None)
        if predecessor is None:
            if "r" in mode or entry is not None:
                contents = file_system._create_contents(path, entry)
        elif not (isinstance(predecessor, CacheWriter) and predecessor.is_complete()):
            raise create_uncommitted_append_error(path)
    writer = CacheWriter(file_system, path, entry, mode, autocommit and not pending_groups, entries)
    if isinstance(predecessor, CacheWriter):
        writer.copy_from_predecessor(predecessor)
    elif contents is not None:
        writer.copy_from(contents)
    writer.flush()  # The program may open `writer.name`.
    if "r" in mode:
        writer.seek(0)
    if pending_groups:
        pending_groups[0].add_file(writer)
    return writer


def _is_ridgeway_write(cache: AbstractFileSystem, mode: str) -> bool:
    return ("r" not in mode or "+" in mode) and find_wrapped_ridgeway(cache) is not None


def _delegate_writes(method: Callable[..., Any],
                     write_method: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(method)
    def open_file(cache: AbstractFileSystem, path: str, mode: str = "rb", *arguments: Any,
                  **options: Any) -> Any:
        selected_method = write_method if _is_ridgeway_write(cache, mode) else method
        return selected_method(cache, path, mode, *arguments, **options)

    return open_file


def _adapt_open_many(open_many: Callable[..., list[Any]]) -> Callable[..., list[Any]]:
    @functools.wraps(open_many)
    def open_files(cache: AbstractFileSystem, files: Any, **options: Any) -> list[Any]:
        if not _is_ridgeway_write(cache, files.mode):
            return open_many(cache, files, **options)
        with contextlib.ExitStack() as stack:
            writers = [stack.enter_context(file) for file in files]
            stack.pop_all()  # OpenFiles.__exit__ ends each block.
        for file in files:
            file.fobjects[0].keeps_cached_copy = False  # As in fsspec's commit_many.
        return writers

    return open_files


def _close_files(cache: AbstractFileSystem, files: list[Any]) -> None:
    for file in files:
        file.close()


def _find_written_path(cache: AbstractFileSystem, path: str) -> str:
    """Returns the path that a writer of `path` has. A path that no writer can have is kept."""
    path = _resolve_path(cache, path)[0]
    try:
        return list_layers(cache)[-1]._follower.resolve(path)[0]
    except OSError as error:
        if error.errno not in MISSING_PATH_ERRNOS:
            raise
        return path


def _adapt_check_file(check_file: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(check_file)
    def find_local_file(cache: AbstractFileSystem, path: str) -> Any:
        """A transaction reads its own writes from their staging files."""
        if find_wrapped_ridgeway(cache) is not None and (selected := _select_transactions(cache)):
            groups = [transaction.find_readable_files() for transaction in selected]
            writers = (_list_writers(groups, _find_written_path(cache, path))
                       if any(group.files for group in groups) else [])
            writer = next((candidate for candidate in writers if candidate.closed), None)
            if isinstance(writer, CacheWriter):
                details = {"original": path, "fn": writer.name, "blocks": True}
                return (writer.name if isinstance(cache, SimpleCacheFileSystem)
                        else (details, writer.name))
        return check_file(cache, path)

    return find_local_file


def download_cached_copy(download_file: Callable[[str], None],
                         find_info: Callable[[], dict[str, Any]], local_path: str) -> None:
    """A cache takes any file at `local_path` for a complete copy of the current version."""
    temporary_path = os.path.join(os.path.dirname(local_path), f"staging-{secrets.token_hex(8)}")
    try:
        for _ in range(_MAX_DOWNLOAD_ATTEMPT_COUNT):
            former_info = find_info()
            download_file(temporary_path)
            if is_current := find_info() in (former_info, {}):
                break
        # A concurrent write through the cache may have stored a newer copy.
        if is_current or not os.path.exists(local_path):
            os.replace(temporary_path, local_path)
        else:
            os.remove(temporary_path)
    except BaseException:
        for path in (temporary_path, local_path):
            with contextlib.suppress(OSError):
                os.remove(path)
        raise


def _get_recorded_uid(cache: AbstractFileSystem, path: str) -> str | None:
    return getattr(cache, "_metadata", cache).cached_files[-1].get(path, {}).get("uid")


def _adapt_local_details(make_local_details: Callable[..., str]) -> Callable[..., str]:
    def record_download(cache: AbstractFileSystem, path: str) -> str:
        """filecache records the new version before the download, which validates the old copy."""
        former_uid = _get_recorded_uid(cache, path)
        local_path = make_local_details(cache, path)
        # Another process may be about to open a copy for which this one has no record.
        if former_uid not in (None, _get_recorded_uid(cache, path)):
            with contextlib.suppress(OSError):
                os.remove(local_path)
        return local_path

    return delegate_method(make_local_details, record_download)


def _guard_decompression(open_method: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(open_method)
    def open_reader(cache: AbstractFileSystem, path: str, *arguments: Any, **options: Any) -> Any:
        """A cache with `compression` fills its copy in place, without `get_file`."""
        is_downloading = (cache.compression and find_wrapped_ridgeway(cache) is not None
                          and not cache._check_file(path))
        try:
            return open_method(cache, path, *arguments, **options)
        except BaseException:
            if is_downloading:
                with contextlib.suppress(OSError):
                    os.remove(CacheEntry(cache, cache._strip_protocol(path)).get_local_path())
            raise

    return open_reader


def _open_blockcache_reader(cache: AbstractFileSystem, path: str, mode: str = "rb",
                            **options: Any) -> Any:
    """fsspec's readers share one sparse file for all versions of `path`, and fetch by path."""
    path = cache._strip_protocol(path)
    compression = get_compression(path, cache.compression)
    reader = cache.fs.open(path, mode, **options)  # DirFileSystem does not forward `_open`.
    if isinstance(reader, FileReader):
        cache._mkcache()
        reader.cache_blocks_in(cache.storage[-1])
    return compr[compression](reader, mode="rb") if compression else reader


def _pipe_file(cache: AbstractFileSystem, *arguments: Any, **options: Any) -> None:
    """simplecache would ignore the mode "create", and overwrite the file."""
    type(list_layers(cache)[-1]).pipe_file(cache, *arguments, **options)


def _forward_info(cache: AbstractFileSystem, path: str, **options: Any) -> dict[str, Any]:
    """The inherited `info` lists the parent, which needs a grant for it, and follows no link."""
    return cache.fs.info(cache._strip_protocol(path), **options)


def _find_type(cache: AbstractFileSystem, path: str, **options: Any) -> str | None:
    """Returns None only if `path` is missing. fsspec's inherited tests suppress all errors."""
    try:
        return cache.info(path, **options)["type"]
    except OSError as error:
        if error.errno not in MISSING_PATH_ERRNOS:
            raise
        return None


def _adapt_path_tests() -> None:
    methods: dict[str, Callable[..., Any]] = {
        "info": _forward_info,
        "exists": lambda cache, path, **options: _find_type(cache, path, **options) is not None,
        "isdir": lambda cache, path: _find_type(cache, path) == "directory",
        "isfile": lambda cache, path: _find_type(cache, path) == "file",
    }
    for name, method in methods.items():
        setattr(CachingFileSystem, name, delegate_method(getattr(CachingFileSystem, name), method))


def adapt_cache_files() -> None:
    _adapt_path_tests()
    CachingFileSystem._open = delegate_method(CachingFileSystem._open, _open_blockcache_reader)
    CachingFileSystem.open = _delegate_writes(CachingFileSystem.open, open_writer)
    for cache_type in (WholeFileCacheFileSystem, SimpleCacheFileSystem):
        cache_type._check_file = _adapt_check_file(cache_type._check_file)
        cache_type._open = _guard_decompression(cache_type._open)
    for cache_type in (CachingFileSystem, WholeFileCacheFileSystem, SimpleCacheFileSystem):
        cache_type._open = _delegate_writes(cache_type._open, _open_cache_writer)
    WholeFileCacheFileSystem._make_local_details = _adapt_local_details(
        WholeFileCacheFileSystem._make_local_details)
    WholeFileCacheFileSystem.open_many = _adapt_open_many(WholeFileCacheFileSystem.open_many)
    WholeFileCacheFileSystem.commit_many = delegate_method(WholeFileCacheFileSystem.commit_many,
                                                           _close_files)
    if HAS_WRITE_CACHE:
        cache_type = SimpleCacheFileSystem
        cache_type.pipe_file = delegate_method(cache_type.pipe_file, _pipe_file)
        cache_type.transaction = property(delegate_method(cache_type.transaction.fget,
                                                          _get_simplecache_transaction))
