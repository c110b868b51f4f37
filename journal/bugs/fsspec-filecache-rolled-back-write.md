# `filecache` with `check_files=True` serves a write that was rolled back

**Found by** a model as tester.

**Symptom.** Read `f` through the cache, rename it to `f.bak`, write `f` through the cache, and rename `f.bak` to `f`. The cache then returned the written bytes.

**Cause.** The commit replaced the cached copy, but the record kept the former file's `uid`. A rename does not change a `uid`, so the record matched again.

**A fix that we undid.** With `check_files`, the commit removed the copy. A model as tester then read through the cache while another thread wrote: `cat` raised `FileNotFoundError` for the existing file 59 times in 4,959 writes,
and never in 2,404 without the fix. fsspec checks the copy before it opens it, so only an atomic replacement is safe. That wrong answer needs less than the first one does.

**Open.** Dropping the record would not reach the records in other processes' memory, and was not tried. fsspec 2022.11 keeps no written copy, and does not have the fault.

**Test.** `test_check_files_serves_no_write_that_a_rename_has_rolled_back` is an expected failure.
