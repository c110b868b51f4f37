# A restart trusted a batch whose sync had failed

**Found by** the storage tester, a model, on btrfs.

**Symptom.** Two nodes had one I/O error each, restarted and served. After the next reboot both discarded their logs as corrupt.

**Cause.** Without direct I/O, a failed sync leaves its pages clean and readable. The restart read the batch, synced nothing, and appended after a hole.

**Fix.** Each start writes the last batch again, from the bytes that it has replayed. Every earlier batch was synced before that one was
written. Dropping the cached pages was rejected, since that is only advice to the kernel. The simulated disk now fails a sync as Linux does.

**Test.** `LogDamageTest.BatchOfAFailedSyncIsWrittenAgainAtTheNextStart`. **Cost.** One write for each start.
