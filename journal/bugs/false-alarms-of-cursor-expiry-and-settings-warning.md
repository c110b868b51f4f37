# Two combination checkers failed on correct behavior

**Found by** new seeds at 01a5a2cb. With the corrections alone, both seeds ran to their ends and passed.

## "A cursor has expired without a cause" (seed 2933886780)

The checker assumed that no change buffer fills. With `memory_limits` a buffer has 1 MiB, and `garbage_backlog` writes records of 10 KB. The cursor was at sequence 269 of shard 1.
Each replica held 1,022,748 bytes of later records, from sequence 415 on, so the documented expiry was due.

The checker now accepts an expiry also if a replica holds 7/8 of the documented capacity in records, and has dropped the cursor's next record.

## "No report of the recovery warns that the garbage settings may be lost" (seed 2933887068)

The warning is required if no online shard has the settings or a partition outside the trash. The only such partition migrated between two online shards during the recovery. For 2 ms, from the
commit to the resolution, neither shard's view had it, and the model took that for a loss. The source had its whole log throughout.

The model now counts a partition for the destination of its committed migration, if both shards are online.

**A lead that was not reproduced.** The report evaluates `MayLackGarbageSettings` after the shards are online again. If a partition moves from a recovered shard to a new, empty one before that,
as between an interrupted run and the next, the warning is probably missing. The refusal without `--accept-freed-data` is decided earlier, and is not affected.
