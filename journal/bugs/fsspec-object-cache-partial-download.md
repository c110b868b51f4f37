# A cache of objects served partial downloads

**Found by** a model as tester. With four workers on one `simplecache` directory, 8 to 10 of 20 reads got `EIO`. After a killed download, every read of that file did.

**Cause.** fsspec downloads in place, and takes any file for a complete copy. [Our fix](fsspec-partial-download.md) covered only caches above Ridgeway.

**Fix.** The store fills the cache itself, with a temporary file and a rename. After a short read it compares the copy's size with the object's, which repairs the copies that earlier releases left. A killed download leaves its temporary file in the cache.

**Tests.** `test_fsspec_object_caches.py`.
