# A moved node and its original both voted

**Found by** the history tester, a model.

**Symptom.** A node moved to a new address with a copy of its disk, and the original started again. Both voted under one id, and `status` was settled. A
partition then gave two majorities in 2 of 2 runs: both acknowledged a create of one name, and an acknowledged create vanished.

**Cause.** Each process took the other's boot for a rollback, recovered from it, and voted again. The recovery assumed that the forgotten boot had ended.

**Fix.** Nobody can tell a dead process from a silent one, so the recovery now fences instead of assuming.

- A process that starts from a copy, or learns of a boot that its disk lacks, supersedes that boot. A voter answers its recovery query only once that
  and the new boot are durable, and the recovery needs the answers of half of the voters.
- Every Raft packet carries the superseded boots until the peer has acknowledged them. A quorum with the old process thus has a member that tells its counter to drop it.
- A process that finds its own boot in that set exits. The other process ran after its start, so it is no honest restart, whatever the clocks say.

That alone lets the newest process win, and a supervisor would restart the two in turn for ever. So a peer's address is pinned while it sends. The refused
process checks the refuser's evidence without superseding anything, and exits with status 2 if the other one echoes its random token.

**Rejected.** Ordering boots by their first packet or by wall time: a delayed packet or a clock that was set back would fence an honest restart. Fencing only at the
witnesses: with five voters, a leader that missed the replacement counts the old process together with a witness. Discarding the loser's files: they may have the newer log.

**Failed attempts.** The probe first went directly to the other process. Without a link between the two, both kept running, and the map's address alternated.
The pin first compared the addresses of connections. A tester of the fix, a model, named second addresses of the hosts as seeds, so each process had two, and the
cluster never served. Each message now carries a hash of its sender's advertised address (`PeerMessengerTest`).

**Both processes exited.** On 32 nodes, that tester saw this in 2 of 128 starts of a stale original. A peer whose pin had expired delivered its evidence before
the probe's echo arrived. A process now supersedes nothing for 240 ms after it has detected its old disk (`PeerWithAnExpiredPinDoesNotStopTheRunningProcess`).
That change was first withdrawn because simulation seed 782 failed, but it had only shifted the seed's timing onto another bug ([unstored-issue-time.md](unstored-issue-time.md)).
A running process that takes longer to answer the probe counts as paused, and is superseded.

**Five voters.** The restarted original has a new boot, which nobody has superseded. If it reached only the voter that had missed the move, it trusted its disk, and
that voter could lead with it and one witness. This was first listed as undecidable, but the witness passes on the boot that the copy superseded, which is in the
original's history. A process that receives such a boot, and did not supersede it itself, now recovers as from an old disk. The voter needs the witness's pre-vote,
so the boot arrives no later than the vote request. `OriginalLearnsOfTheMoveFromAVoterThatMissedIt` and the test after it had two majorities before.

**What stays undecidable.** A process that reaches no node that has heard of the other one gets the messages of an honest restart during an outage, which must resume
([unwitnessed-rollback.md](unwitnessed-rollback.md)). That needs a block-level clone, or a group with one voter. A process that stays cut off while 256 further
boots are superseded is accepted again. Two clones of a running virtual machine share their boot, and only their addresses can separate them.

**Tests.** `DuplicateNodeTest` counts the sides of a partition that acknowledge one create. `tests/cluster/recovery/test_duplicate_node.py` shows the lost file.
`VoteFloorFromTheLeaderDoesNotHideAVoterFromItsRecovery` now has four voters, since with three the leader alone no longer ends a recovery.

**Cost.** A recovery from a copy takes up to three more ticks, or 360 ms from an old disk, and with three voters needs a direct link to both others. A node that moves within a second of a power
loss waits for the rest of that second. If any peer accepts a stale copy, the intact node recovers too. Two Raft messages, three node messages, four bytes in each message between nodes, and format 3 of the node metadata.
Unreleased builds of feature version 5 from before this fix cannot run beside later ones.
