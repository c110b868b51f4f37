# A cache over Ridgeway reported an outage as a missing path

**Found by** a model as tester.

**Symptom.** Through `simplecache::`, `filecache::` and `blockcache::`, `exists`, `isfile` and `isdir` returned `False` during an outage, and without a grant. A job then starts again, and overwrites its checkpoint.

**Cause.** A current fsspec's caches do not forward these methods. They run those of `AbstractFileSystem`, which suppress all errors. The inherited `info` of `filecache` and `blockcache` also lists the parent, so it failed at the root of a grant and followed no link.

**Fix.** For a cache over Ridgeway, `info` is forwarded, and the three methods return `False` only for a missing path. They still call the cache's `info`, which for `simplecache` shows a transaction's files.

**Test.** `test_path_tests_of_a_cache_raise_for_a_missing_grant`.
