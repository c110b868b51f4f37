"""Prevents two cases in which a DuckDB query would succeed with wrong results.

DuckDB never closes a compressed file, so only its last `write` can report a refused commit. And it
takes the size of an open file from the path, which may have another version by then.

DuckDB does not document these symbols. So a guess may only make `size` raise or describe an open
file, or the finalizer's commit happen earlier, after which the next `write` raises. Without the
symbols, nothing changes.
"""

from __future__ import annotations

import errno
import itertools
import sys
import threading
import weakref
from typing import Any

from fsspec.spec import AbstractBufferedFile, AbstractFileSystem

from ridgeway._call_stack import read_native_symbols

_FILE_SYSTEM_SYMBOL = b"6duckdb16PythonFilesystem"
# After a failed query, a destructor closes the compressor instead.
_CSV_CLOSE_SYMBOL = b"6duckdb9CSVWriter5Close"
_GZIP_CLOSE_SYMBOL = b"6duckdb18MiniZStreamWrapper5Close"
_GZIP_FLUSH_SYMBOL = b"6duckdb18MiniZStreamWrapper11FlushStream"
_ZSTD_CLOSE_SYMBOL = b"6duckdb17ZstdStreamWrapper5Close"

_GZIP_TRAILER_BYTES = 8
_ZSTD_OUTPUT_BUFFER_BYTES = 128 << 10  # The end of a frame continues only after a full buffer.

# In the order of their opening. Any of DuckDB's threads can ask for a reader's size.
_readers: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()
_reader_numbers = itertools.count()
# By thread, until its next call of `size`.
# A native thread can lose its threading.local after each call into Python.
_last_readers: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()


def is_called_by_duckdb() -> bool:
    return "duckdb" in sys.modules and any(_FILE_SYSTEM_SYMBOL in symbol
                                           for symbol in read_native_symbols())


def is_last_compressed_write(byte_count: int) -> bool:
    """True if the running `write` of `byte_count` bytes completes a successful COPY's file."""
    if byte_count >= _ZSTD_OUTPUT_BUFFER_BYTES:
        return False
    symbols = b"\n".join(read_native_symbols())
    is_gzip_trailer = (byte_count == _GZIP_TRAILER_BYTES and _GZIP_CLOSE_SYMBOL in symbols
                       and _GZIP_FLUSH_SYMBOL not in symbols)
    return _CSV_CLOSE_SYMBOL in symbols and (is_gzip_trailer or _ZSTD_CLOSE_SYMBOL in symbols)


def record_reader(reader: AbstractBufferedFile) -> None:
    """Remembers a file that DuckDB has opened, for select_reader_size."""
    if is_called_by_duckdb():
        _readers[next(_reader_numbers)] = _last_readers[threading.get_ident()] = reader


def select_reader_size(file_system: AbstractFileSystem, path: str, current_size: int) -> int:
    """Returns `current_size`, or for DuckDB the size of its newest open reader of `path`.

    DuckDB reads a prefix under a smaller size than its reader's, and stale buffers under a larger
    one. Raises if the file has become shorter, or if the call is probably for an older reader.
    """
    if not _readers:
        return current_size
    path = file_system._strip_protocol(path)
    last_reader = _last_readers.pop(threading.get_ident(), None)  # It may outlive its query.
    readers = [reader for reference in _readers.valuerefs()
               if (reader := reference()) is not None and not reader.closed
               and reader.fs is file_system and reader.path == path]
    if all(reader.size == current_size for reader in readers) or not is_called_by_duckdb():
        return current_size
    size: int = readers[-1].size
    opened_size = next((reader.size for reader in readers if reader is last_reader), size)
    if current_size < size or opened_size != size:
        raise OSError(errno.ESTALE, f"the file's size has changed from {opened_size} to "
                      f"{current_size} bytes since DuckDB opened it; repeat the query", path)
    return size
