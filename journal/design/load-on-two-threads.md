# A bulk load on nodes of two threads

**Problem.** Eight nodes of two threads loaded 200M entries in 459 s, where 16 nodes of release 0.2.0 had needed about 330 s on another host. For 20M entries the figures were 34 to 38 s and 24 s.

## Where the time went

From the samples, the logs and 8 s of profile of that load of 200M entries, on 32 Zen 5 threads:

| Part | Measured |
| --- | --- |
| The loops | All 70 to 85% busy throughout, with 12.5 µs for each entry on its three replicas |
| Of that, apply and its replies | About 65%. The tree's symbols had 33%, and `memmove` the most, 9.6% |
| The kernel; cryptography | 23%; 5% |
| The log thread | 5% of each loop's own core, which it preempted |
| The start | 6 s for 649,000 directories, with the loops 30% busy |
| Migrations | 572, of 77M entries; 64M of those followed a split by size |
| Snapshots | 124 GB for states of 33 GB. A sync of the log took 4 to 8 ms. The last two snapshots of each replica were forced by a nearly full disk |
| Refusals | Under 0.1% of the writes |

The profile is flat, so no one change could give the missing factor of 1.4.

## Changes

All figures are from four cores that compilers shared, where CPU times vary by 12%. So counts are more reliable than times. "Apply" is `ReportLoad` of `shard_state_benchmark`, with 3M to 5M entries.

| Change | Its own effect |
| --- | --- |
| [No long sleeps](../bugs/loop-sleeps-while-a-snapshot-waits.md) on a node of two threads, and the log thread on its second core | Not measured alone; it needs pinned nodes with cores of their own |
| A write counts as six lookups toward a TCP connection. 30 clients on 8 shards had each stayed below the threshold, so their writes travelled five to a datagram | 173 datagrams for 1,000 entries before, 23 after; 8 clients |
| Once it has a stream, a batch sends its small groups there too. A datagram had overtaken the stream, and the retry table then inserts in the middle | Not measured. That insert was 4% of the loops |
| Slices of 400 µs on a node with few senders and no lookups | For 1,000 entries, 21 apply slices instead of 82, 190 events instead of 304, and 21 peer datagrams instead of 30. Loop time 12.0, 13.9 and 11.0 µs against 14.2 and 12.7 |
| One search of the tree for a write instead of two, a binary search without branches, and a splice of three moves | Apply 879 and 908 ns against 1,096 and 944. That build also recycled leaf blocks |
| The write follows the slots that the prefetch found, and checks them against the separators. Names are compared by words | Apply 0, 1, 3 and 11% less in four pairs that shared a core |
| A split copies the locations of a record, and its name if the template stays | 3.5% of apply's samples |
| Siblings share the search for their partition, and a result has no inline conflict for GCC to zero | Those had 7% and 2% of apply's samples. The pairs were too noisy: 1 to 13% less in three, 25% more in one |
| The leader's pending writes of one batch have adjacent slots | 196 ns instead of 270 for adding and removing one; one run each |
| A state's log may reach 128 MiB during a load, if the disk has the space | 8M entries wrote 1.3 GB of snapshots for states of 1.25 GB. By that size, two replicas of the large load had written 1.5 and 1.8 times their states |
| The loader has 2,048 directories pending instead of 512 | Not measured |

**Together,** and with the same day's cuts for single writes: one pinned real-time node of two threads loaded 3M entries from 4 clients in 6.0, 5.9 and 6.3 s, alternating with 13.2, 11.1 and 10.3 s before. Its loop took 1.9 µs an entry instead of 3.0 to 3.8.
That node replicates and migrates nothing. On eight nodes, a build with only the first, second, fifth and last rows loaded 20M entries in 34, 34 and 35 s, against 38, 38 and 34 s for 0.3.0.

On a slower host of 32 cores, that build took 46.4, 40.0 and 42.8 s, alternating with 32.2, 32.5 and 29.0 s for e54b25f6, with 27 to 31 snapshots instead of about 160. The two ratios together give about two thirds of the time of 0.3.0,
as 0.2.0 had. That is an inference: 0.2.0 ran on neither host.

**What stands in the way of twice that speed.** In those runs the loops were 80% busy, at 10 µs an entry. The first 4 s loaded only 0.4M to 0.9M entries, which costs about 3 s. Each node committed about 750 times a second, and wake-ups took 5% of the loops;
a least interval between large commits was not tried. The rest is the flat profile of apply on one thread.

The stored bytes are unchanged: the same 650,000 random operations gave the same serialized leaves with this tree and with that of 0.3.0.

**Costs.** A node that crashes during a load replays up to 384 MiB of log, for some seconds, even if its states are small. The first lookup on a node that serves only a load may wait for slices of 400 µs.
A client that writes over 830 files a second to a shard in batches now holds a connection to it, and detects a silent leader 250 ms later. [After a stall](../bugs/small-batches-wait-for-a-stream.md) it returns to datagrams.

## What did not help

| Idea | Result |
| --- | --- |
| 2 or 3 MiB of bulk writes in a shard's log instead of 1 | One shard with 30 clients refused 1% of the writes instead of 2 to 6%, at the same rate: 264,000, 241,000 and 239,000/s against 231,000 and 265,000. A slow shard would hold writes until they are overdue, so the bound stays |
| A split into up to 8 pieces if a partition would grow that much within a second | With the patched build below, the first three seconds loaded 288,000, 80,000, 157,000 and 198,000 entries, against 137,000, 118,000 and 169,000. About 10% fewer entries migrated. That is within the noise, so it was not kept |
| A named result in place of an initializer list, to avoid the zeroing | GCC zeroes a default `std::optional` too |
| Slower growth of the batch windows | No effect; see [the real cause](../bugs/concurrent-batches-exceed-their-window.md) |

## Not built

- Sorting a batch by hash. Four fifths of the files are in directories above 16,000 entries, where a batch rarely meets a leaf twice. Sorted inserts also leave leaves half full.
- Spare room in leaves. It would avoid most copies, for about 4% more memory.
- Decoding on the second thread. Decompression, decoding and hashing are about 6% of a loop, and the loop would then miss its cache for the results.
- TLS on the second thread, which is about 13% of a loop. This is the largest part that could leave it.
- A log as large as the state during a load, which would write the states twice instead of three times. It breaks the manual's bound on disk use.

## Do the loops wait?

Four cores cannot give eight nodes a core each. So a patched build slept 12 µs for each applied write, and 18 on a leader, and loaded 5M entries in 53 s. The loops were 85% busy from the fourth second on.
The first three seconds used one to four shards, because a split by size doubles the shards in use about once a second. The last four drained the backlog of one node, which had been saturated throughout.
