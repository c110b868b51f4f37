# The bytes that a load and a write send to the disks

0.2.0 wrote 7.5 TB to load 3.8 billion entries, and 115 KB for each write at 150,000/s on 384 nodes. The aims were 4 TB and 4 KB. [The map's log](cluster-map-log.md) had already removed most of the second figure.

## A load

Three nodes loaded 31M entries, which is the density of the large cluster, on three contended cores. One run each.

| | Before | After |
| --- | --- | --- |
| Snapshots during the load | 32.6 GB in 198 files | 14.8 GB in 101 |
| The log and all else | 9.1 GB | 9.2 GB |
| Bytes for each entry | 1,347 | 774 |
| The same, with the snapshots of the next 30 idle seconds | 1,426 | 923 |
| Seconds; CPU seconds of the nodes | 176; 370 | 184; 355 |

The states end at 5 GB, so the snapshots had written them six times. A state that grows by the factor r between snapshots is written r / (r − 1) times. Three causes were removed together, so their shares are not measured:

| Cause | Change |
| --- | --- |
| The [bound on a load's log](log-packing.md#bulk-loads-three-wrong-guesses), a sixth of the states, was chosen for a disk of 64 GB, and applied to every disk | The log may take a sixteenth of the disk's surplus, from a sixth up to three quarters of the states. A disk that is short of space keeps the old bound |
| The state's growth counted toward a snapshot beside the log's size, which gives r = 1.3 | During a load only the log counts, which gives about 1.5 |
| A group often wrote two snapshots in a row. The list of groups that pin the log was read before the tick that compacted, and ignored a compaction that was not yet committed. The limiter also learned of freed segments only with the next 2 MiB | All three now use the current state |

**The cost:** a node that crashes during a load replays up to about a third of its entries, instead of a seventh. That restart was not timed. The log takes up to 0.6 times the states more disk space meanwhile, which is within the manual's bound.

**On separate machines the aim is still missed.** 12 hosts wrote 2,348 bytes an entry before the change, and 64 hosts 1,652 after it, both at 10M entries a shard. That is 6.6 TB for 4 billion entries.
Of the 1,652, snapshots are 956, and the log is 2.3 times that of three nodes. Three nodes hold every entry, so we had overlooked the balancer: it made 10,800 migrations during the load, and those of a sample from later had up to 357,000 entries each.
A shard then receives and drops data for minutes without growing, and snapshots all the while. Not tried: moving no large partition for CPU load that consists of batched creates.

Not built: compressed snapshots, since names and object ids are mostly random; and incremental ones, since a load's migrations and random order touch most pages.

## A write

| Writes a second for each node | Where | Bytes for each write |
| --- | --- | --- |
| 25, as in the run of 0.2.0 | One host | 2.4 commits, so about 10,000 |
| 390; 650; 910; 1,300 | [12 hosts](layout-on-separate-machines.md), 12M entries | 10,151; 5,311; 4,086; 2,654 |
| 625; 940 | 64 hosts, 1.28 billion entries, no snapshot in the run | 4,046; 2,753 |
| 830 | 9 hosts, 240M entries, no snapshot in the run | 3,215 |

Nearly all of it is the log's padding. A commit takes a block of 4 KiB, and a loaded node commits up to 500 times a second, whatever its writes. The figures of the second row include the zeros of new segments, which end when the log starts to recycle them.
So **4 KB needs about 700 writes/s for each node**. At a low rate each write has a commit of its own on three replicas, and 12 KB is the floor, less whatever commits it shares.

| Option | Why not |
| --- | --- |
| Blocks of 512 bytes | These disks have physical blocks of 4 KiB, so a write would rewrite acknowledged data, and the device would write as much |
| A longer commit interval at low rates | Sharing a commit among three of 75 entries a second takes 40 ms, against an SLO of 10 |

The padding is at most 2 MB/s for each node, so it stays.
