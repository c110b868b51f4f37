# Damage at rest stayed unrepaired

**The problem.** Release 0.2.0 read its files only at a start. A fault test flipped one bit in a log segment of two running nodes, or in the snapshot of all three
replicas. `status`, `/health` and `admin check` showed nothing, and the next restart of all nodes lost the shard. Until then each node had its whole state in memory.
Packing had even noticed the damaged segment, and only excluded it from further packing.

## Finding it

| Option | Result |
| --- | --- |
| One pass a day, with a stored cursor for nodes that restart | Not built. A start already reads every segment in use, every snapshot and the small files, so it is a pass, and the cursor would be one more file |
| One pass an hour, at about 1 MiB/s, and faster if that takes over half the interval | Chosen. A node with 1 GiB of files averages 0.3 MiB/s. The phase comes from the node's id, so that a host's nodes differ and no seed of the simulator shifts |

Small files were read through the page cache, and so was everything on kernels before 6.1. They now use direct I/O, and without it the cached pages are dropped first.
With 384 MB of files on three nodes, two calls of `admin check` in a row each read 386 MB from the device, in 0.93 s.

Latency was measured at a hundred times the default rate. One client alternated lookups and creates for 6 s on three local nodes, on a lightly optimized build
and a machine that was compiling. The effect of the default rate was not measured: it is below this noise.

| Reads of the passes, MB/s | Lookup p50 / p99, ms | Create p50 / p99, ms |
| --- | --- | --- |
| 0; 0; 11 | 0.32 / 0.97; 0.23 / 0.44; 0.26 / 1.16 | 0.71 / 3.37; 0.53 / 0.95; 0.60 / 2.41 |
| 217; 352; 404 | 0.29 / 1.57; 0.26 / 0.56; 0.28 / 0.79 | 0.64 / 6.16; 0.62 / 1.50; 0.68 / 1.90 |

## Repairing a segment

| Option | Result |
| --- | --- |
| Write the segment again | Impossible: applied entries have left the memory. A new file under the old name would also count as a copied disk |
| Exit, and join under a new id | What a start does. With damage on two replicas it loses the shard |
| Make the segment obsolete | Chosen. The log rotates, and each new segment already starts with all terms and votes. The groups with entries in it take snapshots. No format changes |

Snapshots do not suffice. A group without a majority has entries that it may have acknowledged and cannot apply. They are still in its cache, and are appended again.
An entry record discards all later entries, and the write buffer splits a group's records over several commits, so a power loss could have cut acknowledged entries.
`RewriteEntries` therefore uses one commit.

A wrong guess: that the removal of an obsolete segment needs no sync. After a power loss in the simulator, an unreadable segment came back and stopped the start.
A damaged segment is not recycled, since its blocks may be bad. It is not kept either: nothing in it is needed, and kept files have no bound.

## Comparing the memory first

Bad memory can damage both a file and the state, and a new snapshot would give that state a valid checksum. Digests must be taken at one log index.

| Option | Result |
| --- | --- |
| A logged marker, as for a cut | Needs a leader, disk space and a feature version |
| Stop applying until a peer has answered | Delays reads |
| Name a future index, with a longer lead after each miss | Chosen. An idle group uses its commit index. After eight attempts in 2 s the repair goes on without a peer, since the memory may be the last copy |

After a mismatch the replica only reports. It does not drop its state, because two digests do not show which is wrong. Its regular snapshots go on, or its log would fill the disk.

`/health` stays at 200 during a repair: a supervisor that restarted the node would discard the only intact copy.

**What remains.** A node that stops before its repair has ended treats the damage as before, so damage on a majority followed by a power loss within the
interval still loses the shard. A replica that cannot apply its log for lack of memory has no copy of those entries, and waits for a snapshot from its leader.

**Tests.** `tests/simulation/cluster/scrub_test.cc`, `tests/unit/storage/log_repair_test.cc` and `tests/cluster/recovery/test_disk_damage.py`.
