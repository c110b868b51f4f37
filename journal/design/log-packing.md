# Packing the log, pacing snapshots, and the cost of a commit

## Problem

Under `peak` with 200M entries the disk took 14 KB for each write. Each commit took a 4 KiB block, 1 GiB of such blocks forced
snapshots, and all 16 nodes wrote theirs at once. The log thread cost 3.5 µs for each operation.

All figures below are single runs of 16 pinned real-time nodes on one virtual disk, most with some steal. That disk has one
queue and no FUA. It reads 2 GB/s. A flush takes 90 µs alone and 300 to 500 µs beside bulk writes, and other requests wait for it.

## The budget

This is a calculation for 37,500 writes/s; no run was long enough to confirm it.

| Part | Bytes for each write |
| --- | --- |
| 500 commits/s of one block on each node | 870 |
| Packing: about 170 bytes an entry, compressed to 0.41, on three replicas, a third of it twice | 280 |
| 34 GB of snapshots about every 900 s | 1,000 |

A ratio above 0.5 would lower the last row, but the replay at a restart is already too long.

## Options for the log

| Option | Result |
| --- | --- |
| Blocks of 512 bytes | Rejected: the device would rewrite a physical block that holds acknowledged data |
| Incremental snapshots | Not built. Writes go to uniformly chosen directories, 2M of them to a shard's 400,000 leaves in one period. The clean pages were estimated, not counted |
| A packed file for each group | Frees each group by itself, but needs a second recovery path |
| **A packed copy of each segment** | The same records and positions, so recovery's gap checks stay. Packing again drops the entries of compacted groups |

zstd at level 1 shrinks the records to 0.36 to 0.48, at 2.5 to 4 ms a MB. Dropping a discarded entry could revive older entries that it
had truncated, so a record replaces the dropped ones.

## The cost of a commit

The log thread woke three times for each commit, and most of its time was context switches. At 450,000/s it took 176 to 190 µs a
commit on any core, and 130 µs on the core of its own loop.

An asynchronous write with `RWF_DSYNC` wakes no thread. Runs of 5 s at 400,000/s with Linux AIO, on 4M entries:

| Interval | Path | Server CPU, µs | Write p50 / p99, ms |
| --- | --- | --- | --- |
| 1 ms | AIO, beside the snapshots after the load | 35.7 | 3.8 / 18.2 |
| 1 ms | Thread | 34.2 | 2.4 / 8.7 |
| 1 ms | AIO | 31.4 | 1.7 / 9.6 |
| 2 ms | Thread | 31.2 | 2.5 / 10.8 |
| **2 ms** | **AIO** | 30.7 | 2.4 / 9.8 |
| 2 ms, all nodes in phase | AIO | 32.5 | 2.6 / 7.4 |
| 1.5 ms, all nodes in phase | AIO | 32.1 | 2.3 / 8.2 |

Commits in phase halve the flushes and deserve a longer comparison.

**AIO failed elsewhere:** a killed process with an AIO context closes its descriptors after 85 to 109 ms instead of 0.1 to 0.4, which
delays the election. io_uring does not, so it replaced AIO. Its write can outlive the process, so a starting node waits for a lock
that the write holds. At 500,000/s, submitting, completing and the log thread are 1.6% of the nodes' cores, or 0.5 µs for each
operation. The sync itself runs in a kernel worker on the core of the disk's interrupt, and is not in that figure.

## Bulk loads: three wrong guesses

| Guess | What happened |
| --- | --- |
| Packing and one snapshot at a time keep up | Filling spares with zeros took the whole bulk lane. 20M entries took 14 GB |
| Without that, and with a short wait for the lock, they do | Snapshots ran at 13 MB/s a node beside the saturated loops. A load of 200M entries filled 64 GB at 175M |
| A full disk recovers by itself | Not a shared one: every node started its snapshots at once |

So the log of large commits has its own bound, with back-pressure. With longer steps and more CPU, snapshots ran at 30 MB/s a node,
and 50M entries loaded in 61 s into 12.4 GB; without the bound, 40M took 42 s and 10.5 GB. A write of 512 KiB then took about 15 ms, so
a load now uses writes of 4 MiB.

With the bound and writes of 512 KiB, 200M entries loaded in 322 s and took at most 41 GB. That run showed three more faults, whose
fixes, like the larger writes, have not been measured:

| Fault | Fix |
| --- | --- |
| A delayed follower fell behind, its leader compacted at once, and 700 MB were transferred | Only a nearly full disk ends the leader's wait early |
| For a minute after the load all nodes wrote snapshots, and their loops slept 25% of the time, so `peak` collapsed | The bound applies only during a load. A loop that answers lookups does not sleep longer |
| A transfer held the loop for up to 28 ms, partly to repeat its whole window | One block is repeated at a time, and buffers are reused |

## Restart and rebuild

A restart directly after loading 40M entries took 22 s with nearly the whole log, and 16 s once growth counted toward a
snapshot. Replay dominates, so an idle node takes snapshots early. Reading 34 GB takes 17 s on this disk in any case.

A transfer used blocks of 1 MiB, which the event loop encrypted whole, and releasing its pinned tree ran on the loop. With blocks of
128 KiB, a node killed at 400,000/s with 20M entries gave a longest wait of 152 ms, of which 82 ms passed before its sockets closed
under AIO. The three transfers of 70 MB took about 1 s, and the write p99 of that window was 9.4 ms. Afterwards one node led two shards,
and the lookup p99 was 6 ms. The stall of 1,438 ms at 200M entries was not reproduced at this size.
