# DuckDB returns the rows of a replaced Parquet file (open)

**Found by** a model as tester.

**Symptom.** Two Parquet files were written in the same second, over 10 s ago. A connection queries one through fsspec, and `mv` puts the other at its path. Later queries return the former rows,
or fail if the sizes differ. fsspec's `LocalFileSystem` has the same fault. The mount does not.

**Cause.** Probably DuckDB validates its external file cache only by `modified`, in whole seconds. That is inferred from the behavior, and not from its code.

**Why it is open.** The cache is DuckDB's, and `modified` already has microseconds. The file system could only report a false time to DuckDB, which the column `last_modified` of `read_blob` would
return. That was not tried. `SET enable_external_file_cache = false` avoids the fault.

**Test.** Expected failure: `test_query_reads_a_replacement_with_the_same_modification_second`.
