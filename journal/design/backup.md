# Backup, restore and check

All three read one consistent cut. Figures: 10M entries of the benchmark's namespace, on a 32-core host
that other jobs kept at a load average of 30 to 70.

## Order of the walk

| Option | Consequence |
| --- | --- |
| Start every partition at once | A child can precede its directory in the file. A directory's `mtime_ns` is immutable, so a restore must first hold all directories in memory, or sort |
| Start a partition when the walk reaches its entry (chosen) | Directories precede their children, so a restore streams. It also shows that each partition is reachable. The shards start a few pages later |

A shard that starts late would lose its cut to the idle timeout, so the client sends each replica a
keep-alive every second. That also detects a dead replica during a long audit, where a request timeout
cannot: the control client retries `unavailable` until its deadline. With one node killed during a
backup, the walk waited out the 10 s timeout, continued on other replicas, and took 13.9 s. The restore of
that file exported the same lines as the source.

## Format

The file is one zstd frame. zstd already detects truncation and has a checksum, so blocks need neither.
The cost: damage is certain to be found only at the end, so a restore reads the file twice (2.2 s more),
and entries after a damaged byte are lost. Storing the walk's pages as they arrive would have saved
decoding them, but would tie backups to the wire format.

| zstd level | Time | Client CPU | File |
| --- | --- | --- | --- |
| 3 | 5.5 s, 5.6 s | 8.0 s, 8.7 s | 474 MB |
| 1 (chosen) | 4.1 s, 3.9 s | 5.0 s, 5.2 s | 502 MB |

## Restore

48 s into 8 nodes, and 54 s into 4. On 4 nodes every node was at a full core, at 16 us for an entry over its
three replicas and the balancer's migrations. So the limit is the ordinary write path. Loading packed
pages through the migration's staging area should be several times faster, and was not tried.

## Changes to the cut store

Both came from reading the code; the first end-to-end runs found no bug.

- A replica keeps four cuts, and evicted the second oldest. Aborted attempts could thus evict the cut of
  a second running reader. It now evicts only cuts that nobody has read.
- A dropped cut and one that was not applied yet both gave `unavailable`, which clients retry. The first
  is now `not_found`.

`admin check` takes 0.9 s to 1.1 s with the entries spread over 6 shards, and 2.3 s with all on one.
