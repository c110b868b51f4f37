# Entries used up the space that is kept for elections

**Found by** the operations tester, a model: after about 90 backups on full disks, a restart left a shard without a leader.

**Cause.** Only client writes obeyed level 3. These did not:

| Source | Now at level 3 |
| --- | --- |
| Cuts, other administrative commands, prepares, quota changes, acknowledgements of garbage | Fail with `no_space` |
| The watermark (every 15 s while there is trash), and steps that reclaim entries | Wait |
| The controller's issue time (every two minutes), and its daily key rotation | Wait |
| Writes of another shard, whose majority has space | Its leader sends the full replica no entries, and a full leader hands over |
| The evidence that a witness saves about its peers' disks, once a second. Only the test showed this one | Every 10 minutes, and at a stop |

Still logged: whatever ends a transaction, repairs, garbage settings and timestamps, and the controller's other changes, such as revocations. They protect data or are rare, but can use up the reserve over days.

**Tests.** `FullDiskTest.*LeaveTheReserveForElections`.

**Cost.** No backup or `admin check` while a shard's majority is at level 3. A budget of some cuts was rejected: each new leader would start with a new one. A full witness that crashes can forget 10 minutes of evidence. The ticket key ages beyond a day.

**Expected failures.** `KnownReserveIssueTest` runs one node at level 3 with the production reserve. Its shard stopped serving after 136 restarts (one seed), and
after about 250 key rotations before those waited (`KeyRotationsLeaveTheReserve`). The estimate of 250 restarts was too high: with its elections, a restart takes four to eight blocks. The
node serves again after a restart with free space.

**Packing within the reserve, rejected on paper.** Each restart must store a boot and a term, so only reuse of log space removes the limit. Packing would free the padding, but must first release the reserve for its output. The program that filled
the disk can take that space, and a segment with many live entries does not fit. Either failure ends all elections at once, instead of after 135 restarts.

**Packing within the reserve, built and undone.** Below a quarter of its size, the reserve released 256 KiB for packing and took back any further free space. Segments ended at 512 KiB, and were packed without a surplus.
`RestartsExhaustTheReserve` then failed after 27 and 28 restarts (two seeds) instead of about 135, as the test's other program takes the released space at each restart. A fix needs space that is rewritten in place, such as a file for the terms and votes, which is a new format.
