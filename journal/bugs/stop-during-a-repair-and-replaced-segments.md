# A stop during a repair, and replaced segments

[A review](review-of-disk-repair-fixes.md) found two ways to lose a confirmed write in spite of the repair of running nodes.

## A graceful stop discarded the last copy

Without peers, a repair took 2.6 s, of which 2 s is the wait for a peer's digest. SIGTERM ended the node after 0.6 s.

| Option | Verdict |
| --- | --- |
| Wait until no file is known to be damaged | Not enough. The periodic pass is slow, so one damaged file can be repaired before the next is found |
| Run a full pass at every stop | Every restart would read all files twice. The manual's procedure runs `admin check` instead, while the nodes still serve |
| After the handover, run a full-speed pass and wait for its repairs, but only if a file is damaged, or was repaired since the last complete pass began | Chosen. A healthy node stops as fast as before |

The wait ends after 25 s, because systemd and `cluster stop` send SIGKILL after 30 s, and a full disk or a digest mismatch can block a repair forever.

## A pass did not compare identities

A segment that is replaced by an equal copy passes every checksum, while commits go to the unlinked file. A spare of 0 bytes that is truncated loses only its
mark, so a repair rotated into it, stored the cached identity, and the next start reported a copy.

One rule covers both: the current segment and the spares are damaged if their identity on disk differs from that in memory.

- Older segments are exempt. Nothing writes them, and a start compares only the newest one.
- A mark by change time is ignored, since the next write sets it again. Otherwise each `chown`, and the rename of a recycled spare, would count as damage.
- A check holds a weak reference to the open file. A removed spare's generation is reused, and its successor must not be compared with the old identity.

## A repair on a full disk

A snapshot that failed with `no_space` was retried every 2 s until an operator freed space, beside a `reserve` of 16 MiB.

| Option | Verdict |
| --- | --- |
| Remove the damaged snapshot first | Frees the most, but a crash then loses a file of which only one block may be bad |
| Release the whole reserve at the first failure | The program that fills the disk takes it, also if the snapshot could never fit, and elections then have no space |
| Release only the missing bytes, only if a quarter remains, and retry at the next tick | Chosen |

So a snapshot of up to about 11 MiB beyond the free space is repaired. For a larger one, and for any other cause, the warning of `status` now ends with the last error.

## Still open

Writes between the replacement of a segment and the next pass exist only in memory and in the unlinked file, as with a deleted segment. A check in each commit would close that window; its cost was not measured.

[A replica whose state differs](mismatched-replica-keeps-serving.md) has an entry of its own.

**Tests.** `scrub_test.cc`, `log_repair_test.cc` and `test_disk_damage.py`. The test of the graceful stop failed on a build without the wait. On 16 nodes in 4 racks, a flipped bit in the logs of two nodes,
or in all three snapshots of a shard, was repaired before a restart of all nodes, and 200 of 200 files remained.
