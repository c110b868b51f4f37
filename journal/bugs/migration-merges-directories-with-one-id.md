# A migration merges two directories that have one id

Found by a model as tester.

**Symptom.** A shard continued from an unwitnessed rollback that left no dispute, and [reissued ids](rolled-back-shard-reissues-ids.md) of directories on another shard. After a migration to that shard, each directory listed the files of the other, and the removal of one tree erased 9 files elsewhere. If both were boundaries, the destination's nodes aborted in the partition table.

**Cause.** A migration keeps the directory keys, and the destination inserted entries under keys that it already used.

**Fix.** From feature version 7 on, the destination refuses a chunk or an inline import with `exists` if it has entries in the partition's range or under the key of a subdirectory in the chunk, or owns a part of the partition. The check precedes the insertion, because the abort of an import erases everything below the inserted directories.
An ordinary migration passes: a shard opens no import while it has a stale copy, a directory's entry precedes its children, the fragments of a directory have disjoint ranges, and a resent chunk is acknowledged before the check. A rename between shards allocates new keys, and needs no check.

**False refusals.** We logged each refusal in all of `scenario_test` and `combination_test`, and in 300 seeds of `ridgeway-simulate`. We expected none, and found 0, 3 and 36. All were delayed duplicates of an inline prepare: the destination owned a later version of the partition, and no migration received the refusal. Such a duplicate used to open an intent that was then aborted.

**Cost.** Each replica of the destination decodes a chunk twice. Applying a million entries took 158 ms of CPU time instead of 79 ms, or 303 ms instead of 132 ms if all are directories (medians of three). The balancer may repeat a refused migration.

**Options that we did not build.**

| Option | Why not |
| --- | --- |
| Skip 2^30 ids at each restart or term | Ids pass 2^53 after 128 skips. A survivor that lacks five skips is further behind than the 2^32 ids that a recovery skips, so ordinary recoveries would reissue ids. And two histories that make equal skips still overlap |
| Refuse a key that the destination has yet to allocate | A new shard of a restored cluster learns the id base only from the last chunk, so it could refuse an ordinary migration |
| Search the destination for an empty directory with the key | No index leads from a key to its directory, so each migration would scan the whole shard |

**Open.** The ids are still reissued. The directories still merge if the destination's is empty, unless it is a boundary and the other is the migrated directory itself. By a reading of the code, they also merge if the source creates its directory during the copy, or if the older one returns to the rolled-back shard before that reissues its id.
And a split of a directory whose id another partition of its shard has would abort that shard's nodes.

**A tester's find.** If the destination's directory is empty for one reissued id and has entries for a later one, the refusal aborts the import, which erases a file that a client has created in the first during the copy. Without the check, that file survived until a removal,
and all such directories merged. Any other abort erased it before too. We kept the check, since the merge needs no concurrent create. In over 1,300 real migrations without a rollback, that tester saw no refusal.

**Tests.** `ImportCollisionTest`, `ErasedMigrationTest.MigrationOfAReissuedIdIsRefused` and `MigrationToAnEmptyBoundaryWithItsIdIsRefused`. `KnownIssueEmptyDirectoryWithAReissuedIdStaysSeparate` and `KnownIssueAbortKeepsAFileThatWasCreatedDuringTheCopy` are expected failures.
