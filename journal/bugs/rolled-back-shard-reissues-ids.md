# A rolled-back shard reissues ids, and unrelated directories merge

Found by a model as tester.

**Symptom.** The lost history had created directories on shard 5 and migrated them to shard 3. The operator ended the dispute with `recover-shard 3`, as the manual advises. Later directories on shard 5 got the same ids, and so the same directory keys. After a migration to shard 3, each listed the other's files, and the removal of one tree erased 19 files elsewhere.

**Cause.** Only the named shard skipped ids. The renumbering sees only the ids that are equal at its time.

**Fix.** A reconciliation that follows a dispute raises the id base of every shard, since no node knows which one was rolled back. It does so before it reads the ids of the online shards, so the renumbering sees each id that was already reissued. The request is the one that a restore uses, so no log format changes.
The gap is 1.5 × 2^30 ids. With 2^31, the gap and the named shard's own skip would equal the skip of a new incarnation whose survivor lacks both.

**Cost.** One log entry on each shard. The command fails, and must be repeated, while the disks of an online shard are full.

**Open.** A rollback that leaves no dispute is never reconciled, so its shard keeps the old counter. And the renumbering does not compare two online shards with each other.
We considered raising the bases from the controller's audit at each conflict, and did not build it. The audit's reply has no id base, and each term would have to raise them again. It would also leave the ids that were issued before the witness returned. A complete fix must renumber those. A destination now [refuses most migrations that would merge two directories](migration-merges-directories-with-one-id.md).

**Tests.** `ErasedMigrationTest.RolledBackShardReissuesNoId*`. `KnownIssueRollbackWithoutADisputeReissuesNoId` is an expected failure.
