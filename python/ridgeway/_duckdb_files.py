"""Guesses which `write` is the last one of a compressed file, which DuckDB never closes.

Only that `write` can report a refused commit. DuckDB does not document these symbols, so a guess
may only make the finalizer's commit happen earlier. If it is wrong, the next `write` raises.
"""

from __future__ import annotations

import sys

from ridgeway._call_stack import read_native_symbols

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
