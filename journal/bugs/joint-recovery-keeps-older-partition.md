# A recovery of both shards of a migration kept the older copy

**Found by** the developer of the recovery, a model, from reading the code.

**Symptoms.** The source's survivor had been down for a while, and the destination's survivor had the whole migrated partition. After the
recovery, the files that only the destination had were gone.

**Causes.** A staged import was aborted whenever an offline shard had any copy, because the source might have aborted the migration and gone on
writing. Writing the test showed a second cause. If the source's survivor precedes the split, the recovery delegates the directory itself, and
gave it the next route version. With several directories, such a version could exceed that of a committed copy on the destination.

**Fix.** The first command of a recovery records the survivor's route version and transaction number. An import commits if every other copy of
some of its hashes is older: by route version, or at an equal one because the source's log ends before or within that migration. A directory that
the recovery delegates gets the recorded version. What only the older copy has goes to lost+found, as before.

A prepared rename is still aborted if its entry exists elsewhere. Unlike a migration it changes a path, and its client may have been told that it failed.

**Tests.** `RecoveryMigrationTest`. **Cost.** None.
