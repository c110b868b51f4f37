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


def list_layers(file_system: AbstractFileSystem) -> list[AbstractFileSystem]:
    """Returns `file_system`, and then each file system that the former one wraps."""
    layers = [file_system]
    while isinstance(layers[-1], _WRAPPER_TYPES):
        layers.append(getattr(layers[-1], "fs", None))
    return layers


def list_layer_paths(file_system: AbstractFileSystem, path: str) -> list[str]:
    """Returns the path that each of list_layers(file_system) uses for the caller's `path`."""
    paths = []
    for layer in list_layers(file_system):
        path = (layer._join if isinstance(layer, DirFileSystem) else layer._strip_protocol)(path)
        paths.append(path)
    return paths


def find_wrapped_ridgeway(wrapper: AbstractFileSystem) -> AbstractFileSystem | None:
    file_system = list_layers(wrapper)[-1]
    return file_system if getattr(file_system, "protocol", None) == "ridgeway" else None


def create_open_file_error(path: str) -> OSError:
    return OSError(errno.EBUSY, "the transaction was discarded because a file is still open; "
                   "close it before the transaction ends", path)


def create_uncommitted_append_error(path: str) -> OSError:
    return OSError(errno.EBUSY, "the file has its new contents only after its transaction, so "
                   "append to it then", path)


def delegate_method(method: Callable[..., Any],
                    ridgeway_method: Callable[..., Any]) -> Callable[..., Any]:
    """Returns a method that calls `ridgeway_method` for a wrapper of Ridgeway, else `method`."""
    @functools.wraps(method)
    def call_method(wrapper: AbstractFileSystem, *arguments: Any, **options: Any) -> Any:
        selected_method = method if find_wrapped_ridgeway(wrapper) is None else ridgeway_method
        return selected_method(wrapper, *arguments, **options)

    return call_method


class _WrapperTransaction:
    """Forwards to the transaction of Ridgeway, and starts it on behalf of `wrapper`."""

    def __init__(self, wrapper: AbstractFileSystem) -> None:
        self._transaction = list_layers(wrapper)[-1].transaction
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


def _start_transaction(wrapper: AbstractFileSystem) -> Any:
    transaction = wrapper.transaction
    transaction.start()
    return transaction


def _rename_paths(wrapper: DirFileSystem, path1: Any, path2: Any, *arguments: Any,
                  **options: Any) -> None:
    wrapper.fs.mv(wrapper._join(path1), wrapper._join(path2), *arguments, **options)


def adapt_wrapper_transactions() -> None:
    """A wrapper's inherited transaction would miss the writes that it forwards."""
    for wrapper_type in _WRAPPER_TYPES:
        wrapper_type.transaction = property(delegate_method(
            wrapper_type.transaction.fget, _WrapperTransaction))
        wrapper_type.start_transaction = delegate_method(wrapper_type.start_transaction,
                                                         _start_transaction)
        wrapper_type.end_transaction = delegate_method(
            wrapper_type.end_transaction, lambda wrapper: wrapper.transaction.complete())
    # The inherited `mv` copies the source and removes it, so a rollback would lose the file.
    if "mv" not in vars(DirFileSystem):
        DirFileSystem.mv = delegate_method(DirFileSystem.mv, _rename_paths)
