# The object store misused some file systems

Found by the connector tester, a model.

**Symptom.** A rollback of the program's own transaction on the store's file system destroyed an acknowledged object. An
asynchronous store failed in a forked worker. A local store behind `dir::` or a cache was never synced. One behind Arrow's wrapper
could not be read.

**Cause.** The store had been tried only on plain local and in-memory file systems, in one process.

**Fix.** It uses an instance of its own, opens its file system again after a fork, looks through wrappers for a local path, and reads from offset 0
with `open` on Arrow's wrapper. `autocommit=True` alone, and omitting the offset, were tried first and did not work.

**Test.** The last tests of `test_fsspec_writers.py` and `test_fsspec_readers.py`. s3fs was not available, and is untested.

**Cost.** None.

The fix renamed an attribute, so a store that 95d95ac had pickled no longer worked (a lead of a second client tester, a model):
`test_store_that_95d95ac_pickled_reads_its_objects`.
