# DuckDB's COPY succeeded without its files, and a failed one left a truncated file

**Found by** a model as tester. A compressed, partitioned `COPY` at a byte quota returned 50,000 rows and stored 15,000. A `COPY` whose query failed left a valid CSV file with 899,072 of 1,000,000 rows. `FILE_SIZE_BYTES` failed with `FileNotFoundError`.

**Cause.** DuckDB never closes a compressed file, so the commit ran in a finalizer, which cannot raise. And it expects a file to exist from its `open` on: it calls `isfile` before the `rm` of its cleanup, and `info` for the size.

**Fix.** The native call stack identifies DuckDB's calls, as it does Arrow's. The last write of a compressor below `CSVWriter::Close` commits, and DuckDB reports its error. `info` and `rm` see DuckDB's open writers if DuckDB calls them.

| Option | Result |
| --- | --- |
| Raise the finalizer's error from the next call | A trace showed no call after the last file |
| Commit at the end of the gzip or zstd stream, whoever writes it | A file can have several members, and a failed query also writes the trailer |
| Show open writers to every caller of the process | `exists` would be true for a file that no reader can open, and that may never be stored |

**Limits.** The symbols are those of DuckDB 1.5. With others, the finalizer stores the file as before. DuckDB does not remove the files of a failed `COPY` with `PARTITION_BY`, over `LocalFileSystem` either.

**Tests.** `test_fsspec_duckdb.py`.
