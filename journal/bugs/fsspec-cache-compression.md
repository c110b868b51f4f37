# A cache's `open` with compression stored nothing

Found by a connector tester, a model.

**Symptom.** `with cache.open(path, "wb", compression="gzip")` succeeded without a file, for `simplecache` and `filecache`.

**Cause.** fsspec returns the compressor, whose `close` does not close the temporary file that the cache would upload.

**Fix.** The adapted codec replaces that temporary file with a writer of the wrapped file system.

**Test.** `test_compressing_open_of_a_cache_stores_the_file`.

**Cost.** Such a file is not cached by its write. In a transaction of a current `simplecache` the temporary file stays open, so the commit
raises `EBUSY`; `fsspec.open` works there.

[Staging files](fsspec-cache-shared-copy.md) have since replaced this fix and its costs.
