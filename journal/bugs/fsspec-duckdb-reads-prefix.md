# DuckDB read a prefix of a file that was replaced during the query

**Found by** a model as tester. Beside overwrites with 1,000 and 3,000 rows in turn, 1 to 2% of the queries returned 1,000 rows of the longer version. `LocalFileSystem` gives the same.

**Cause.** A trace shows `open(path)` and then `size(path)`. DuckDB reads that many bytes of the opened version.

**Fix.** If DuckDB asks for the size of the path that its thread has opened last, and that size has changed, `size` raises. To return the reader's size would be wrong if the call belongs to another handle.
The caller is recognized by a [native symbol](fsspec-duckdb-copy.md), only after the sizes have differed. Without that symbol the call is as before.

**A wrong first version** kept the reader in a `threading.local`, which DuckDB's own threads lose after each call. It missed 8 of 60 queries of JSON.

**Not covered.** A call of `size` in another thread or after another `open`, and a cache's stale copy.

**Test.** `test_query_reads_no_prefix_of_a_replaced_file`.
