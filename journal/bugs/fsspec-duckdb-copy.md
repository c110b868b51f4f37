# DuckDB's COPY succeeded without its files, and a failed one leaves a truncated file

**Found by** a model as tester. A compressed, partitioned `COPY` at a byte quota returned 50,000 rows and stored 15,000. A `COPY` whose query failed left a valid CSV file with 899,072 of 1,000,000 rows. `FILE_SIZE_BYTES` failed with `FileNotFoundError`.

**Cause.** DuckDB never closes a compressed file, so the commit ran in a finalizer, which cannot raise. And it expects a file to exist from its `open` on: it calls `isfile` before the `rm` of its cleanup, and `info` for the size.

**Fix of the first.** The last write of a compressor below `CSVWriter::Close` makes the finalizer's commit, and DuckDB reports its error. The native symbols are undocumented, and those of DuckDB 1.5. With others the finalizer stores the file.
If a write is wrongly taken for the last, the next one raises, and a replaced file is in the trash, as after any failed `COPY`. It stays because the success without a file is worse than that dependency.

**No documented mechanism replaces the symbols.** DuckDB's page on fsspec describes only `register_filesystem`, and no order of calls. The missing `close` is a bug of DuckDB, for which its pull request 22149 of April 2026 is merged.
No release with that change was available for a test. With 1.4.4, all tests of `test_fsspec_duckdb.py` give the results of 1.5.1. With 1.2.2, each file is stored completely, and only a refused commit of a compressed file is not reported.
Two tests hide the symbols, with that same result.

**Still open:** the truncated file, and `FILE_SIZE_BYTES`.

| Option | Result |
| --- | --- |
| Raise the finalizer's error from the next call | A trace showed no call after the last file |
| Commit at the end of the gzip or zstd stream, whoever writes it | A file can have several members, and a failed query also writes the trailer |
| Show open writers to every caller of the process | `exists` would be true for a file that no reader can open, and that may never be stored |
| Show them to `info` and `rm` if DuckDB is the caller | Undone. A second model as tester ran a query beside an overwrite: it cut the former bytes at the writer's size, and 17 of 23 queries succeeded with too few rows. Parquet raised `KeyError` |
| That, only for a missing path | Rejected by reading. A reader that opened the file before `OVERWRITE` removed it gets the same wrong size |

**Tests.** `test_fsspec_duckdb.py`, with three expected failures.
