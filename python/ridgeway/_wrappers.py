"""Adapts the transactions of fsspec's wrapping file systems, where they wrap Ridgeway's."""

from __future__ import annotations

import contextlib
import errno
import functools
from collections.abc import Callable
from operator import attrgetter, methodcaller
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
                     ridgeway_method: Callable[[Any], Any]) -> Callable[[Any], Any]:
    @functools.wraps(method)
    def call_method(wrapper: AbstractFileSystem) -> Any:
        file_system = find_wrapped_ridgeway(wrapper)
        return method(wrapper) if file_system is None else ridgeway_method(file_system)

    return call_method


def _guard_cache_commit(complete: Callable[[Any, bool], None]) -> Callable[[Any, bool], None]:
    """simplecache would upload the flushed part of an open file, and not end a failed commit."""
    @functools.wraps(complete)
    def complete_transaction(transaction: Any, commit: bool = True) -> None:
        if find_wrapped_ridgeway(transaction.fs) is None:
            return complete(transaction, commit)
        try:
            if commit:
                for file in transaction.files:
                    if not file.fh.closed:
                        raise create_open_file_error(file.path)
                complete(transaction, True)
        finally:
            if transaction.fs is not None:  # A successful commit has cleared it.
                for file in transaction.files:
                    with contextlib.suppress(OSError):
                        file.discard()
                complete(transaction, False)

    return complete_transaction


def adapt_wrapper_transactions() -> None:
    """A wrapper's inherited transaction would miss the writes that it forwards."""
    for wrapper_type in _WRAPPER_TYPES:
        wrapper_type.transaction = property(
            _delegate_method(wrapper_type.transaction.fget, attrgetter("transaction")))
        for name in ("start_transaction", "end_transaction"):
            setattr(wrapper_type, name,
                    _delegate_method(getattr(wrapper_type, name), methodcaller(name)))
    if transaction_type := getattr(cached, "WriteCachedTransaction", None):
        # simplecache keeps its own transaction, in which it lists the uncommitted files.
        for name in ("transaction", "start_transaction", "end_transaction"):
            setattr(cached.SimpleCacheFileSystem, name, getattr(AbstractFileSystem, name))
        transaction_type.complete = _guard_cache_commit(transaction_type.complete)
