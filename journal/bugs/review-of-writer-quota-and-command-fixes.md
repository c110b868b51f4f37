# Review of the fixes for unclosed writers, quota allowances, options and system calls

A model that wrote none of the fixes tested commit 16a24471.

## Found

| Area | Failure |
| --- | --- |
| Unclosed writers, compared with `LocalFileSystem` | Nothing is stored from a writer that a forked worker opens and keeps, at the exit with a store that needs an executor, for an overwrite under a full quota or a grant for one file, or after the exit has closed a redirected `sys.stderr`. `sys.exit(0)` or `GeneratorExit` in a `with` block, and a `touch` of the new path, discard the file |
| Stale writers | The exit replaces a newer file from `mv`, an append or another process, and recreates a removed path |
| Quotas | With a headroom of 60, at least 100 creates succeed if the silence starts 300 ms after a large rename, or if a directory leaves and returns to another shard; 79 after a restore from the trash. A fast writer reached 2,013 of 100 entries before the silence was detected. Replacing a file from another shard uses up the allowance |
| Options | `cluster start` and `host configure` ignore the settings of existing nodes, and exit with 0 |

## Held

- DuckDB, torch, pandas, NumPy, gzip, threads, and 64,512 reads of truncated or missing copies from a mock store.
- Nested quotas and migrations. After an upgrade from 0.2.0 with a full restart, a slow writer stopped at 96 of 100 entries during the outage, and at 100 after `recover-shard`.
- A reader got all 11 MB of a replaced snapshot, a foreign UDP socket received nothing, and a lock on an unrelated file delayed no start. Nodes serve with a limit of 64 descriptors.

## Changed tests

These verdicts come from reading the differences.

| Tests | Verdict |
| --- | --- |
| `test_revocation.py`, `test_documentation_examples.py`, `test_documentation_references.py`, `test_missing_targets.py`, `test_export_to_file.py`, `quota_test.cc` | As strict or stricter. The expected failures for export, revocation and quotas became ordinary tests |
| The fsspec tests of unclosed writers | Reversed with the requirement; most also check the trash. The two with an asynchronous store check the size but not the bytes, and miss the executor failure |
| The fsspec tests of caches and zip files | Less coverage: three expected failures were deleted, and one became a skip. That `LocalFileSystem` shares those faults was not verified |
