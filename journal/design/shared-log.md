# The shared log

## Problem

All groups of a node share one disk. An appending `fdatasync` was measured at 420 µs and an overwriting one at
215 µs, so the log must overwrite, and one sync must serve every group. Overwriting has a price: the file
size no longer marks the end of the log, and old valid data lies beyond it.

## Decisions

The alternatives were rejected by reasoning; only the chosen design was built.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Batches in flight | One | Several need out-of-order recovery. With one, the synced offset is the batch's own offset and a torn tail is exactly one batch |
| Checksum unit | The batch | One for each record costs 8 bytes and a hash call for each entry, and a partial batch was never acknowledged |
| Stale tail | The boot batch overwrites the torn batch's header | A new segment at each boot makes start-up wait for zero-filling |
| Index | One 32-byte extent for each group in each batch, built by replaying the committed bytes | An offset for each entry; and separate code for commit and recovery, which could disagree |
| No spare ready | The segment grows at the cost of an append | Waiting ties commits to the bulk lane, which may be writing a snapshot |
| Fairness | A commit takes one chunk of at most 256 KiB from each group | A global FIFO puts one shard's backlog in front of all others. The price: durability is reported for each group |
| An old entry pins a segment | The group snapshots | Copying live entries forward saves snapshots, but needs records that are not in index order |

## Wrong guesses, found in review before the tests ran

- The manifest's inode as the log's identity: a restore that skips unchanged files keeps it. Each segment now
  records its own identity.
- Treating a segment whose first batch is torn as a spare: a later partial write could complete the old batch,
  because segments start with the same state records. Recovery continues in that segment instead.
- Skipping the generation of a spare that failed: its file could remain between two segments in use and look like
  corruption. The generation is reused.

A later review found that the boot batch adopted a restored copy, so a crash right after it hid the copy from Raft.
The first commit adopts it now.

## Costs

Every commit takes at least one 4 KiB block, so 4,000 small commits a second fill the 1 GiB retention limit in about
a minute, and each group with old entries snapshots at least that often.

[Packing](log-packing.md) later removed this cost.
