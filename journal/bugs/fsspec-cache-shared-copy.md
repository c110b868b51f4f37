# Writes through a cache were dropped, or started from a stale copy

**Found by** testers of the Python fixes, all models.

**Symptoms.** A transaction's second append dropped the first. An append after `mv` or `rm` uploaded the old copy. A `simplecache` transaction
omitted `r+b` writes, and did not roll `open_files` back. A compressed `fsspec.open(...).open()` stored nothing. A `filecache` transaction raised
`EBUSY` for a closed compressor.

**Cause.** fsspec uses one local file as the cached copy and as the buffer of every writer, and uploads it unconditionally. Earlier fixes gave that
file a second, incomplete copy of `FileWriter`'s checks, and nearly each of them caused a regression.

**Fix.** A cache around Ridgeway no longer uses fsspec's writer or transaction class. It opens a `CacheWriter`, a seekable `FileWriter` with a
private staging file. Only a commit changes the cached copy. An append or `r+` starts from the stored version, or from the transaction's last
write, and commits on that version. `simplecache` has its own instance of Ridgeway's transaction.

**Other options.** A plain `FileWriter` cannot seek, which is the usual reason to write through `simplecache`. Sharing the wrapped instance's
transaction would make a `simplecache` rollback discard other threads' direct writes.

**Test.** `test_fsspec_cache_matrix.py` compares 1,089 sequences with a model. `test_fsspec_caches.py` has the single cases.

**Cost.** An append downloads the file even if it is cached, and a transaction keeps a staging file for each write until it ends. Each `write`
passes through Python code. An open writer no longer pickles. A tester of the fix, a model, measured 1.8 s instead of 0.07 s for 500,000 writes of 8 bytes, in one run.
That tester also saw two new errors in a transaction, which remain: `touch(truncate=False)` after an append, and `r+b` after `touch` through `filecache`.

**Found by the matrix.** With fsspec 2022.11, `DirFileSystem.mv` copies and removes. A transaction deferred only the copy, so its rollback lost
the file. It now renames. Test: `test_rollback_of_a_wrapper_keeps_a_moved_file`.

**Found by probes of the fix.** `mv` did not see the files of a `simplecache` transaction, and moved the former contents. The `ZipFileSystem` of
fsspec 2022.11 appends in mode `ab`, where a second archive hides the members of the first. Both now raise.

**Unchanged.** Reads follow fsspec's rules, so a copy stays stale after a change that bypasses the cache's `open`. Evicting it in `rm` or `mv`
would delete the file that `fsspec.open_local` has given to the program.
