# An rmdir that had to fail locked its directory

Found by the namespace tester, a model.

**Symptom.** Of 10,000 calls on a split directory with entries, about 8,000 timed out, and deletes took 8 s.

**Cause.** Each began a transaction, whose source intent locks the directory.

**Fix.** The leader first reads the fragments. If one has an entry, it logs the write with that result.

**Test.** `TransactionProgressTest.RmdirOfADirectoryWithARemoteEntryTakesNoLock`.

**Cost.** Up to two round trips for an `rmdir` of a boundary. A rename onto a split directory with entries still locks it.
