# `filecache` with `check_files=True` served a write that was rolled back

**Found by** a model as tester.

**Symptom.** Read `f` through the cache, rename it to `f.bak`, write `f` through the cache, and rename `f.bak` to `f`. The cache then returned the written bytes.

**Cause.** The commit replaced the cached copy, but the record kept the former file's `uid`. A rename does not change a `uid`, so the record matched again.

**Fix.** With `check_files`, the commit removes the copy. That costs no download, since the written copy never matched the record's `uid`.

**Test.** `test_check_files_serves_no_write_that_a_rename_has_rolled_back`. Without the fix, it fails with fsspec 2026.9. fsspec 2022.11 keeps no written copy.

**Still open.** The fault remains if a writer without `check_files` shares its `cache_storage` with a reader that has it: `test_check_files_serves_no_rolled_back_write_of_an_instance_without_it` is an expected failure.
Dropping the record would not reach the records in other processes' memory. By reading, removing the copy for every writer would make a concurrent `open` raise, since fsspec checks the copy before it opens it.
Neither was tried.
