"""Adapts the transactions of fsspec's wrapping file systems, where they wrap Ridgeway's."""

from __future__ import annotations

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


def _delegate_method(method: Callable[[Any], Any],
                     ridgeway_method: Callable[[Any, Any], Any]) -> Callable[[Any], Any]:
    @functools.wraps(method)
    def call_method(wrapper: AbstractFileSystem) -> Any:
        file_system = find_wrapped_ridgeway(wrapper)
        return method(wrapper) if file_system is None else ridgeway_method(file_system, wrapper)

    return call_method


def _start_transaction(file_system: AbstractFileSystem, wrapper: AbstractFileSystem) -> Any:
    file_system.transaction.start(wrapper)
    return file_system.transaction


def _guard_cache_commit(complete: Callable[[Any, bool], None]) -> Callable[[Any, bool], None]:
    """simplecache would upload the flushed part of an open file, and not end a failed commit."""
    @functools.wraps(complete)
    def complete_transaction(transaction: Any, commit: bool = True) -> None:
        if find_wrapped_ridgeway(transaction.fs) is None:
            return complete(transaction, commit)
        try:
            if commit:
                transaction.files = [file for file in transaction.files if not file.is_discarded]
                for file in transaction.files:
                    if not file.fh.closed:
                        raise create_open_file_error(file.path)
                complete(transaction, True)
        finally:
            if transaction.fs is not None:  # A successful commit has cleared it.
                for file in transaction.files:
                    file.end_transaction(commits=False)
                complete(transaction, False)

    return complete_transaction


def adapt_wrapper_transactions() -> None:
    """A wrapper's inherited transaction would miss the writes that it forwards."""
    for wrapper_type in _WRAPPER_TYPES:
        wrapper_type.transaction = property(_delegate_method(
            wrapper_type.transaction.fget, lambda file_system, _: file_system.transaction))
        wrapper_type.start_transaction = _delegate_method(wrapper_type.start_transaction,
                                                          _start_transaction)
        wrapper_type.end_transaction = _delegate_method(
            wrapper_type.end_transaction, lambda file_system, _: file_system.end_transaction())
    if transaction_type := getattr(cached, "WriteCachedTransaction", None):
        # simplecache keeps its own transaction, in which it lists the uncommitted files.
        for name in ("transaction", "start_transaction", "end_transaction"):
            setattr(cached.SimpleCacheFileSystem, name, getattr(AbstractFileSystem, name))
        transaction_type.complete = _guard_cache_commit(transaction_type.complete)
