"""Adapts the transactions of fsspec's wrapping file systems, where they wrap Ridgeway's."""

from __future__ import annotations

import contextlib
import errno
import functools
from collections.abc import Callable
from typing import Any

from fsspec.implementations import cached
from fsspec.implementations.dirfs import DirFileSystem
from fsspec.spec import AbstractFileSystem

_WRAPPER_TYPES = (cached.CachingFileSystem, DirFileSystem)


def find_wrapped_ridgeway(file_system: AbstractFileSystem) -> AbstractFileSystem | None:
    while isinstance(file_system, _WRAPPER_TYPES):
        file_system = getattr(file_system, "fs", None)
    return file_system if getattr(file_system, "protocol", None) == "ridgeway" else None


def create_open_file_error(path: str) -> OSError:
    return OSError(errno.EBUSY, "the transaction was discarded because a file is still open; "
                   "close it before the transaction ends", path)


def create_uncommitted_append_error(path: str) -> OSError:
    return OSError(errno.EBUSY, "the file has its new contents only after its transaction, so "
                   "append to it then", path)


def _delegate_method(method: Callable[[Any], Any],
                     ridgeway_method: Callable[[Any, Any], Any]) -> Callable[[Any], Any]:
    @functools.wraps(method)
    def call_method(wrapper: AbstractFileSystem) -> Any:
        file_system = find_wrapped_ridgeway(wrapper)
        return method(wrapper) if file_system is None else ridgeway_method(file_system, wrapper)

    return call_method


class _WrapperTransaction:
    """Forwards to the transaction of `file_system`, and starts it on behalf of `wrapper`."""

    def __init__(self, file_system: AbstractFileSystem, wrapper: AbstractFileSystem) -> None:
        self._transaction = file_system.transaction
        self._wrapper = wrapper

    def __getattr__(self, name: str) -> Any:
        return getattr(self._transaction, name)

    def __enter__(self) -> _WrapperTransaction:
        self._transaction.enter_block(self._wrapper)
        return self

    def __exit__(self, *details: object) -> None:
        self._transaction.__exit__(*details)

    def start(self) -> None:
        self._transaction.start(self._wrapper)


def _start_transaction(file_system: AbstractFileSystem, wrapper: AbstractFileSystem) -> Any:
    transaction = _WrapperTransaction(file_system, wrapper)
    transaction.start()
    return transaction


def _guard_cache_commit(complete: Callable[[Any, bool], None]) -> Callable[[Any, bool], None]:
    """simplecache would upload the flushed part of an open file, and not end a failed commit."""
    @functools.wraps(complete)
    def complete_transaction(transaction: Any, commit: bool = True) -> None:
        file_system = find_wrapped_ridgeway(transaction.fs)
        if file_system is None:
            return complete(transaction, commit)
        try:
            if commit:
                transaction.files = [file for file in transaction.files if not file.is_discarded]
                for file in transaction.files:
                    if not file.fh.closed:
                        raise create_open_file_error(file.path)
                # Without a transaction of the caller, the uploads would join another thread's.
                uploads = file_system.transaction
                with contextlib.ExitStack() as stack:
                    if not uploads.is_started_by_caller():
                        stack.enter_context(_WrapperTransaction(file_system, transaction.fs))
                    for file in transaction.files:
                        file.closed = True  # The program may have closed only `fh`.
                        uploads.find_pending_files().add_file(file)
                    complete(transaction, True)
        finally:
            if transaction.fs is not None:  # A successful commit has cleared it.
                for file in reversed(transaction.files):
                    file.end_transaction(commits=False)
                complete(transaction, False)

    return complete_transaction


def adapt_wrapper_transactions() -> None:
    """A wrapper's inherited transaction would miss the writes that it forwards."""
    for wrapper_type in _WRAPPER_TYPES:
        wrapper_type.transaction = property(_delegate_method(
            wrapper_type.transaction.fget, _WrapperTransaction))
        wrapper_type.start_transaction = _delegate_method(wrapper_type.start_transaction,
                                                          _start_transaction)
        wrapper_type.end_transaction = _delegate_method(
            wrapper_type.end_transaction, lambda file_system, _: file_system.end_transaction())
    if transaction_type := getattr(cached, "WriteCachedTransaction", None):
        # simplecache keeps its own transaction, in which it lists the uncommitted files.
        for name in ("transaction", "start_transaction", "end_transaction"):
            setattr(cached.SimpleCacheFileSystem, name, getattr(AbstractFileSystem, name))
        transaction_type.complete = _guard_cache_commit(transaction_type.complete)
