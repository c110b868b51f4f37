# An rmdir that had to fail locked its directory

Found by the namespace tester, a model.

**Symptom.** Of 10,000 calls on a split directory with entries, about 8,000 timed out, and deletes took 8 s.

**Cause.** Each began a transaction, whose source intent locks the directory.

**Fix.** The leader first reads the fragments. If one has an entry, it logs the write with that result.

**Test.** `TransactionProgressTest.RmdirOfADirectoryWithARemoteEntryTakesNoLock`.

**Cost.** Up to two round trips for an `rmdir` of a boundary.

## Renames

Found by a tester of the fix, a model. With 300 clients whose renames of or onto a split directory all failed, creates in it took 5 to 8 s. In the simulator,
renames back and forth between two paths answered 130 of 3,000 calls, since one with a missing source locked the other's destination.

**Fix.** `RenameProbe` reads the destination first, and the leader logs the write with the error that it found.

**A trap.** Comparing the source before and after the read is not enough. Another client may have moved it to the destination and back, and the rename would
get `exists` although both paths never existed together. So each applied change of the source or an ancestor invalidates the probe, and a read barrier precedes the check.

**Tests.** `DirectoryRenameThatMustFailTakesNoLock` and `RenameDoesNotFailBecauseItsOwnSourceWasAtTheDestination`.

**Cost.** A directory's rename to another shard takes one more linearizable read, which is two round trips and no sync. A failing rename of a file still locks that file.
