"""The local files that simplecache and filecache upload to Ridgeway when they are closed."""

from __future__ import annotations

import contextlib
import errno
import functools
import io
import itertools
import os
import secrets
import shutil
import warnings
from collections.abc import Iterable
from typing import Any

from fsspec.implementations.cached import (CachingFileSystem, LocalTempFile, SimpleCacheFileSystem,
                                           WholeFileCacheFileSystem)

from ridgeway._call_stack import (find_close_exception, is_called_by_open_file_block,
                                  list_block_exceptions, list_call_sites)
from ridgeway._finalizers import call_after_other_finalizers
from ridgeway._native import get_fork_count
from ridgeway._wrappers import (create_open_file_error, create_uncommitted_append_error,
                                find_wrapped_ridgeway)

# Keeps the cycle collector from closing a local file before its owner's finalizer has run.
_local_handles: set[object] = set()


class _Savepoint:
    """The contents of a local file before another writer of the same transaction opens it."""

    def __init__(self, local_path: str, mode: str) -> None:
        self._local_path = local_path
        self._size = os.path.getsize(local_path)
        self._backup_path = (None if "a" in mode else
                             shutil.copyfile(local_path, f"{local_path}.{secrets.token_hex(8)}"))

    def restore_contents(self) -> None:
        if self._backup_path is None:
            os.truncate(self._local_path, self._size)
        else:
            os.replace(self._backup_path, self._local_path)

    def delete_backup(self) -> None:
        if self._backup_path is not None:
            with contextlib.suppress(OSError):
                os.remove(self._backup_path)


def _create_savepoint(cache: object, transaction_files: Iterable[Any], local_path: str | None,
                      mode: str) -> _Savepoint | None:
    """Returns None unless one of `transaction_files` has written `local_path`.

    Raises if opening `local_path` in `mode` could drop the contents of one of them.
    """
    if local_path is None or not os.path.exists(local_path):
        return None
    files = list(transaction_files)
    writers = [file for file in files
               if isinstance(file, CacheFile) and file.fn == local_path and not file.is_discarded]
    if writers and not writers[-1].closed:
        raise OSError(errno.EBUSY, "the cache's local file is already open for writing in this "
                      "transaction; close it first", writers[-1].path)
    uploads = [file for file in files if not isinstance(file, CacheFile) and file.is_pending()]
    # filecache does not record a file that it has replaced, and downloads the former one over it.
    cached_write_count = sum(isinstance(cache, SimpleCacheFileSystem) or "a" in writer.mode
                             for writer in writers)
    if "a" in mode and len(uploads) > cached_write_count:
        os.remove(local_path)
        raise create_uncommitted_append_error(uploads[0].path)
    return _Savepoint(local_path, mode) if writers else None


class CacheFile(LocalTempFile):
    """Takes part in Ridgeway's transaction, and leaves none of its bytes cached after a failure."""

    closed: bool
    is_discarded = False
    close_error: OSError | None = None
    _savepoint: _Savepoint | None = None
    _failed_block_count = 0
    _fork_count = 0
    _is_in_block = False
    _is_wrapper_finalized = False
    _finalizer_call_site: tuple[int, int] | None = None

    def __enter__(self) -> Any:
        self._is_in_block = True
        return super().__enter__()

    def __del__(self) -> None:
        # In a cycle, the finalizer of an owner that closes this file may run after this one.
        if self.is_pending():
            call_after_other_finalizers(self._finalize)
        else:
            self._finalize()

    def _finalize(self) -> None:
        """An unwrapped file may have a pickled copy, which still needs the local file."""
        _local_handles.discard(self.fh)
        if (self._is_wrapper_finalized and self.is_pending()
                and self._fork_count == get_fork_count()):
            self.discard()
            warnings.warn(f"{self.path!r} was not closed, so it was not written", RuntimeWarning)

    def _dealloc_warn(self, wrapper: object) -> None:
        """The finalizer of a wrapper of the io module calls this, and then `close`."""
        self._is_wrapper_finalized = True
        self._finalizer_call_site = list_call_sites()[0]
        if isinstance(wrapper, io.TextIOWrapper) and wrapper.buffer is self:
            setattr(wrapper, "_finalizing", False)  # As in FileWriter.

    def download_contents(self) -> None:
        """fsspec starts some appends from an empty local file, whose upload replaces the file."""
        target = self.fs.fs if isinstance(self.fs, CachingFileSystem) else self.fs
        try:
            if target.exists(self.path):
                with target.open(self.path, "rb") as source:
                    shutil.copyfileobj(source, self.fh if "b" in self.mode else self.fh.buffer)
        except BaseException:
            self.discard()
            raise

    def is_pending(self) -> bool:
        return not self.closed

    def close(self) -> None:
        finalizer_call_site, self._finalizer_call_site = self._finalizer_call_site, None
        if finalizer_call_site in list_call_sites():
            return
        if self.close_error is not None:
            self.discard()
            raise self.close_error
        if self.closed:
            return
        try:
            if (error := find_close_exception(self._failed_block_count)) is not None:
                raise error
            super().close()
        except BaseException:
            self.discard()
            raise

    def discard(self) -> None:
        if self.is_discarded:
            return
        self.closed = self.is_discarded = True
        with contextlib.suppress(OSError):
            self.fh.close()
        with contextlib.suppress(OSError):
            if self._savepoint is not None:
                return self._savepoint.restore_contents()
        with contextlib.suppress(OSError):
            os.remove(self.fn)

    def release_savepoint(self) -> None:
        """From now on, `discard` removes the local file."""
        if self._savepoint is not None:
            self._savepoint.delete_backup()
            self._savepoint = None

    def prepare_commit(self) -> None:
        if not self.closed and not self._is_in_block:
            raise create_open_file_error(self.path)

    def end_transaction(self, commits: bool) -> None:
        """The upload has its own writer. A rollback must begin with the last opened file."""
        if not commits:
            if not self.closed:
                self.close_error = OSError(errno.ECANCELED, "the file's transaction has failed",
                                           self.path)
            self.discard()
        self.release_savepoint()


def adapt_cache_files() -> None:
    initialize_file = LocalTempFile.__init__
    commit_many = WholeFileCacheFileSystem.commit_many

    @functools.wraps(commit_many)
    def commit_cache_files(cache: Any, open_files: list[Any]) -> None:
        """fsspec would first upload the unflushed files, and then again in their `close`."""
        if find_wrapped_ridgeway(cache) is None:
            return commit_many(cache, open_files)
        try:
            for file in open_files:
                file.close()
                with contextlib.suppress(FileNotFoundError):
                    os.remove(file.fn)
        finally:
            for file in open_files:
                if file.is_pending():
                    file.discard()
            cache._cache_size = None

    @functools.wraps(initialize_file)
    def initialize_cache_file(file: Any, fs: Any, path: str, *arguments: Any,
                              **options: Any) -> None:
        file_system = find_wrapped_ridgeway(fs)
        if file_system is None:
            return initialize_file(file, fs, path, *arguments, **options)
        autocommit = options.get("autocommit", True)
        pending_files = (file_system.transaction.find_pending_files()
                         if autocommit or file_system.transaction.is_started_by_caller() else None)
        transaction_files = pending_files.list_files(path) if pending_files else []
        if not autocommit:  # The file belongs to simplecache's own transaction.
            pending_files = None
            transaction_files = itertools.chain(transaction_files, fs.transaction.files)
        savepoint = _create_savepoint(fs, transaction_files, options.get("fn"),
                                      options.get("mode", "wb"))
        initialize_file(file, fs, path, *arguments, **options)
        file.__class__ = CacheFile
        _local_handles.add(file.fh)
        file._savepoint = savepoint
        file._failed_block_count = len(list_block_exceptions())
        file._fork_count = get_fork_count()
        file._is_in_block = is_called_by_open_file_block()
        if "a" in file.mode and savepoint is None and file.fh.tell() == 0:
            file.download_contents()
        if pending_files is not None:
            pending_files.add_file(file)

    LocalTempFile.__init__ = initialize_cache_file
    WholeFileCacheFileSystem.commit_many = commit_cache_files
