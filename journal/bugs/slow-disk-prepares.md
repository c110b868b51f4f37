# With slow disks no split directory could be renamed

Found by the namespace tester, a model.

**Symptom.** With syncs of 220 ms, directory renames and backups timed out for ever.

**Cause.** A prepare needs a commit, but its timeout followed only the network's round trip.

**Fix.** The probe of a suspected shard measures a commit, and four times that is the timeout for 30 s.

**Test.** `TransactionProgressTest.SplitDirectoryIsRenamedWithSlowDisks`.

**Cost.** One refused attempt in 30 s.

## Migrations

With syncs of 300 ms, every hold timed out after 250 ms. With 1.2 s, so did the opening of the import, and the destination let it expire.

**Fix.** After the 250 ms, a hold goes on while each step ends within three times its latency, which the same attempt has measured. The timeouts of the
copy follow the commit latency. A hot split that has timed out is repeated in chunks, which gives it those measurements.

**A gap in the first version.** A tester of the fixes, a model, read that one sample sufficed. In the simulator, one slow rename then extended a hold to 1 s on fast disks. An extension now needs
two samples (`OneSlowRenameDoesNotLengthenTheHoldOfAMigration`).

**Rejected.** Doubling the limit after each failed attempt repeats a copy of minutes, and would also lengthen the holds for a destination that keeps pausing.

**Tests.** `MigrationEndsWithSlowDisks`, `MigrationEndsWithSlowDisksAndIncomingRenames` and `HotSplitEndsWithSlowDisks`.

**Cost.** A hold that used to be aborted can exceed 250 ms. Its writes get a retryable refusal after 450 ms, as P4 permits.
