"""Recognizes the calls of DuckDB, which expects a file to exist from its `open` on.

It also never closes a compressed file, so only its last `write` can report a refused commit.
"""

from __future__ import annotations

import sys
from typing import TYPE_CHECKING

from fsspec.spec import AbstractFileSystem

from ridgeway._call_stack import read_native_symbols
from ridgeway._unclosed_writers import open_writers

if TYPE_CHECKING:
    from ridgeway._writers import FileWriter

_FILE_SYSTEM_SYMBOL = b"6duckdb16PythonFilesystem"
# After a failed query, a destructor closes the compressor instead.
_CSV_CLOSE_SYMBOL = b"6duckdb9CSVWriter5Close"
_GZIP_CLOSE_SYMBOL = b"6duckdb18MiniZStreamWrapper5Close"
_GZIP_FLUSH_SYMBOL = b"6duckdb18MiniZStreamWrapper11FlushStream"
_ZSTD_CLOSE_SYMBOL = b"6duckdb17ZstdStreamWrapper5Close"

_GZIP_TRAILER_BYTES = 8
_ZSTD_OUTPUT_BUFFER_BYTES = 128 << 10  # The end of a frame continues only after a full buffer.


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


def find_duckdb_writer(file_system: AbstractFileSystem, path: str) -> FileWriter | None:
    """Returns DuckDB's open writer of `path`, but only if the caller is DuckDB too."""
    if "duckdb" not in sys.modules:
        return None
    writers = [writer for reference in open_writers.keyrefs()
               if (writer := reference()) is not None and writer.is_opened_by_duckdb
               and writer.fs is file_system and not writer.closed]
    if not writers or not is_called_by_duckdb():
        return None
    resolved_path = file_system._follower.resolve(path)[0]
    return next((writer for writer in reversed(writers)
                 if writer.order.file.path == resolved_path), None)
