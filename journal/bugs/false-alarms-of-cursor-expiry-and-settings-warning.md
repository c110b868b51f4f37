# Four combination checkers failed on correct behavior

**Found by** new seeds, the first two at 01a5a2cb. With the corrections alone, the seeds ran to their ends and passed.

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

## "A batch of garbage was empty, but object 1095 on shard 1 is due" (seed 2933900297, on a later commit)

`garbage resume` restarted the delay at 72.3 s, as the manual says, while the delay was 0. It was raised to 10 s at 73.7 s, so nothing was due at 75.4 s. The checker recognized a restart only by
dropped timestamps, and a queue takes none at a delay of 0. It now also accepts a restart without timestamps at that delay, under the same suspensions as before.

**Open, from the code alone.** For the same reason, a location that was queued at a delay of 0 and is still there at a raise waits the new delay from the raise, not from its release. That frees
nothing early. The checker still reports it if it occurs without a restart.

## "A file has object 75, which was freed" (seed 2933900850, on a later commit)

An import without the admin role wrote a location 0.9 s after its release and delivery, at a delay of 0. The manual does not protect such a file, and the model exempts it and its clones.
A later clone staged two copies of it in one commit. The model took each for the other's intact source.

It now ignores the new files of the same commit until it has classified them, both for the exemption and for the check that a copy has a source.
