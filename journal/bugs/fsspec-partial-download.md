# A cache served a partial download as the whole file

**Found by** the client tester, a model.

**Symptom.** After one read error of the object store, a retried read through `simplecache` or `filecache` returned 8 MiB of a 20 MB file. A
retried append stored that prefix.

**Cause.** fsspec downloads to the final path of the cached copy, and takes any file there for complete.

**Fix.** For a cache, `get_file` downloads to a temporary name and renames. A program's own `get` still writes in place, since its target may be a
link or a pipe. A cache with `compression` does not call `get_file`, so its copy is removed after an error. Appends no longer
[read the copy](fsspec-cache-shared-copy.md).

**Bugs of the first version,** from a tester of the fix, a model. A slow download replaced the copy of a newer write, so it now has three attempts
to read an unchanged file. `filecache` validated the old copies of a failed `cat`, which are now removed when it records the new version.

**Bugs of the second version,** from another tester, a model. It also removed unchanged copies that other processes were about to open, and it
checked the version only after the rename.

**Test.** `test_cache_keeps_no_partial_download`, and the tests after it.

**Cost.** Two more lookups for each download. A killed process leaves a file `staging-*` in the cache's directory. With `compression`, fsspec still fills the copy in place.

**Open,** found by a third tester, a model, and caused by the third version: a copy that only another instance has recorded is kept, so a failed `cat` validates it.
Removing it was the worse bug of the second version. `test_failed_cat_validates_no_old_copy_of_a_shared_directory` is expected to fail.
