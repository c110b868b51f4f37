# An append to an uncommitted file failed in the middle of the commit

Found by a connector tester, a model.

**Symptom.** A transaction that wrote a file and then appended to it stored the first version, and raised `VersionMismatchError`.

**Cause.** The append copied the committed file, whose version the first write then replaced.

**Fix.** The `open` raises `EBUSY`, as `mv` does, before anything is stored.

**Other options.** An append that copies the uncommitted object would depend on another writer, which a nested block can still discard.

**Test.** `test_append_to_an_uncommitted_file_is_refused`.

**Cost.** None: the commit could not succeed.
