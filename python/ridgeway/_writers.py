"""The files that the fsspec file system opens for writing."""

from __future__ import annotations

import contextlib
import ctypes
import io
import os
import posixpath
import sys
import warnings
from collections.abc import Callable, Iterator
from typing import Any

from fsspec.spec import AbstractBufferedFile, AbstractFileSystem

from ridgeway import Location
from ridgeway._call_stack import count_failed_blocks, is_called_by_finalizer, is_called_by_wrapper
from ridgeway._contents import Contents
from ridgeway._errors import is_refusal
from ridgeway._native import get_fork_count
from ridgeway.object_store import ObjectStore, ObjectWriter

_open_object_writers: dict[int, ObjectWriter] = {}


def _leak_object_writers() -> None:
    """Their finalizers would write to the parent's objects when the child exits."""
    ctypes.pythonapi.Py_IncRef(ctypes.py_object(list(_open_object_writers.values())))


os.register_at_fork(after_in_child=_leak_object_writers)


class _NewObject(io.RawIOBase):
    """An object that is created by its first byte. A compressor may close it, to no effect."""

    def __init__(self, store: ObjectStore) -> None:
        self.locations: list[Location] = []
        self._store = store
        self._writer: ObjectWriter | None = None
        self._size = 0
        self._fork_count = get_fork_count()
        self._is_complete = False

    def is_inherited(self) -> bool:
        return get_fork_count() != self._fork_count

    def writable(self) -> bool:
        return True

    def tell(self) -> int:
        return self._size

    def write(self, data: Any) -> int:
        data = data if isinstance(data, bytes) else memoryview(data).tobytes()
        # The finalizer of a discarded or inherited compressor writes its trailer.
        if data and not self._is_complete and not self.is_inherited():
            if self._writer is None:
                location, self._writer = self._store.create_object()
                self.locations.append(location)
                _open_object_writers[id(self)] = self._writer
            self._writer.write(data)
            self._size += len(data)
        return len(data)

    def complete_object(self) -> None:
        """Returns when the object is durable."""
        self._is_complete = True
        writer, self._writer = self._writer, None
        if writer is not None:
            try:
                writer.close()
            finally:
                _open_object_writers.pop(id(self), None)

    def delete_object(self) -> None:
        # An error here would hide the cause of the deletion, and leaves only an unused object.
        with contextlib.suppress(Exception):
            self.complete_object()
        with contextlib.suppress(Exception):
            while self.locations:
                self._store.delete_object(self.locations.pop())


class FileWriter(io.BufferedIOBase):
    """Writes one new object, and then gives it the file's name with one write to the service.

    It changes nothing after an error of `write`, after an exception in a `with` block that closes
    it, or if nobody closes it. In a forked child it is closed, and leaves the object to the parent.
    """

    def __init__(self, file_system: AbstractFileSystem, store: ObjectStore, path: str, mode: str,
                 autocommit: bool) -> None:
        self.fs = file_system
        self.path = path
        self.mode = mode
        self.autocommit = autocommit
        self._object = _NewObject(store)
        self._output: Any = self._object  # Or a compressor that writes to it.
        self._offset = 0
        self._appended_version: int | None = None
        self._is_finished = False  # Committed or discarded.
        self._error: BaseException | None = None
        self._failed_block_count = count_failed_blocks()
        self._ignores_next_close = False

    @property
    def closed(self) -> bool:
        return super().closed or self._object.is_inherited()

    def is_pending(self) -> bool:
        return not self._is_finished and not self._object.is_inherited()

    def __exit__(self, exception_type: object, *details: object) -> None:
        if exception_type is GeneratorExit and not self.closed:  # The program sees no exception.
            warnings.warn(f"{self.path!r} was not written, because its generator was closed",
                          RuntimeWarning)
        self.close() if exception_type is None else self.discard()

    def __del__(self) -> None:
        is_unfinished = self.is_pending()
        omitted_step = "committed" if self.closed else "closed"
        self.discard()
        if is_unfinished:
            warnings.warn(f"{self.path!r} was not {omitted_step}, so it was not written",
                          RuntimeWarning)

    def _dealloc_warn(self, wrapper: object) -> None:
        """The finalizer of a wrapper of the io module calls this, and then `close`."""
        self._ignores_next_close = True

    def writable(self) -> bool:
        return True

    def seekable(self) -> bool:
        """A new text wrapper decides on a byte order mark by `tell`, but only if this is True."""
        caller = sys._getframe().f_back
        return (caller is not None and caller.f_code.co_name == "__init__"
                and isinstance(caller.f_locals.get("self"), io.TextIOWrapper))

    def tell(self) -> int:
        return self._offset

    def write(self, data: Any) -> int:
        if self.closed:
            raise ValueError("write to closed file")
        data = data if isinstance(data, bytes) else memoryview(data).tobytes()
        with self._discard_on_error():
            self._output.write(data)
        self._offset += len(data)
        return len(data)

    def copy_from(self, contents: Contents) -> None:
        """In mode "ab", the commit then fails if the file has changed since `contents`."""
        block_bytes = AbstractBufferedFile.DEFAULT_BLOCK_SIZE
        with self._discard_on_error():
            for offset in range(0, contents.entry.size, block_bytes):
                self.write(contents.read_range(offset, offset + block_bytes))
        if self.mode == "ab":
            self._appended_version = contents.entry.version

    def start_compression(self, create_compressor: Callable[..., Any]) -> None:
        """Compresses all later writes. `create_compressor` is a value of fsspec's registry."""
        self._output = create_compressor(self._object, mode="w")
        self._offset = 0

    def close(self) -> None:
        """Raises unless the contents are stored, wait for a transaction, or had been discarded."""
        if self._ignores_next_close or is_called_by_finalizer():
            self._ignores_next_close = False
            return
        if (not self.closed and count_failed_blocks() > self._failed_block_count
                and is_called_by_wrapper()):
            self.__exit__(*sys.exc_info())
            raise  # The block's exception, because this call must not report success.
        self.commit() if self.autocommit else self._close_object()

    def commit(self) -> None:
        """Creates or replaces the file. An fsspec transaction calls it at its end."""
        self._close_object()
        if not self.is_pending():
            return
        with self._discard_on_error():
            self._is_finished = True
            # From here on a file may have the object, so only a refusal lets discard delete it.
            locations, self._object.locations = self._object.locations, []
            try:
                self._store_entry(locations)
            except OSError as error:
                if is_refusal(error):
                    self._object.locations = locations
                raise

    def discard(self) -> None:
        """Deletes the object, unless a file may have it."""
        if self._object.is_inherited():
            return
        self._is_finished = True
        super().close()
        self._object.delete_object()
        with contextlib.suppress(Exception):
            self._output.close()

    @contextlib.contextmanager
    def _discard_on_error(self) -> Iterator[None]:
        try:
            yield
        except BaseException as error:
            self._error = error
            self.discard()
            raise

    def _close_object(self) -> None:
        if self._error is not None:
            raise self._error
        if self.closed:
            return
        with self._discard_on_error():
            super().close()
            self._output.close()
            self._object.complete_object()

    def _store_entry(self, locations: list[Location]) -> None:
        client = self.fs.client
        size = self._object.tell()
        if self._appended_version is not None:
            client.update(self.path, size, locations, if_version=self._appended_version)
            return
        try:
            client.create(self.path, size, locations, replace=self.mode == "wb")
        except FileNotFoundError as error:
            if not is_refusal(error):
                raise
            client.mkdir(posixpath.dirname(self.path), parents=True, exist_ok=True)
            client.create(self.path, size, locations, replace=self.mode == "wb")


class TextWriter(io.TextIOWrapper):
    """A FileWriter for text."""

    def __init__(self, writer: FileWriter, **options: Any) -> None:
        self._writer = writer
        # A transaction commits `writer` even if this file is still open.
        super().__init__(writer, write_through=not writer.autocommit,  # type: ignore[arg-type]
                         **options)

    def __exit__(self, exception_type: object, *details: object) -> None:
        self.close() if exception_type is None else self._writer.__exit__(exception_type)

    def __del__(self) -> None:
        """Unlike the base class's finalizer, leaves the FileWriter to its own."""

    def close(self) -> None:
        try:
            super().close()
        finally:
            self._writer.close()  # The base class skips it after an error of `write`.
