# DuckDB read a prefix of a file that was replaced during the query

**Found by** a model as tester. Beside overwrites with 1,000 and 3,000 rows in turn, 1 to 2% of the queries returned 1,000 rows of the longer version. `LocalFileSystem` gives the same.

**Cause.** A trace shows `open(path)` and then `size(path)`. DuckDB reads that many bytes of the opened version.

**Fix.** DuckDB gets the size of its newest open reader of the path. `size` raises instead if the file has become shorter, or if the thread has just opened an older version.
The caller is recognized by a [native symbol](fsspec-duckdb-copy.md), which costs an `open` 12 microseconds in a process that has imported DuckDB. Without that symbol the call is as before.

**A wrong first version** kept the reader in a `threading.local`, which DuckDB's own threads lose after each call. It missed 8 of 60 queries of JSON.

**A regression of the second version,** found by a model as tester: it also raised for a larger size, so 25 of 25 queries of a JSON Lines file of 100 MB failed beside an appender.

| For a larger size | Result |
| --- | --- |
| Return it | Right in 12 of 12 queries beside appends. But beside replacements, 21 of 968 queries of JSON returned rows of two versions, probably from a buffer that a short read had not filled |
| Return the size of the thread's last reader | Rejected by reading. That reader can belong to an earlier cursor, and other threads have none |
| **Return the size of the newest open reader** | As described above |

**Not covered.** A later call for an older handle, while a newer one of another size is open, since the call names no handle. And a cache's stale copy.

**Tests.** `test_query_reads_no_prefix_of_a_replaced_file`, `test_query_succeeds_beside_an_appender`, `test_query_gets_the_size_of_the_version_that_it_has_opened`.
