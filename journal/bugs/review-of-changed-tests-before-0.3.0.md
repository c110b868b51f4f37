# Review of the last changed tests before 0.3.0

A model that wrote none of these changes read each with its product change, and asked whether the test is as strict as before. It ran only what a row says.

| Change | Verdict | Reason, and what remains unchecked |
| --- | --- | --- |
| 25d461f6: with a 0.2.0 node under load, the upgrade tests accept full replication in place of `settled` | **Weaker in one respect, and justified** | They no longer require that leaderships return while an old node runs under load. No limit on requests or data changed, the predicate requires one voter in each domain with no learner and no lag, and a new test requires the return without load. The independent check's own upgrade scenario met the cause: after 90 s, two 0.2.0 nodes that kept logging `leader_starved` led nothing, while every group was complete. On busy cores, old nodes may now lead little in these tests |
| 539abd0c: `shared_objects` skips a shard that has only its trash root | **As strict** | The shard must also have no entry, queued location or candidate, so it has nothing to deliver. The check applies from the step that gives it any. The new script asserts the inherited suspension directly. The rewrite of `ControllerIsRecoveredFromAReplacedVoter` only extracts a function |
| 08ec062e: `garbage_delivery` restarts an object's due time when the backlog's delay restarts | **Weaker by the new rule, and a little beyond it** | Only the check of an empty batch moved. Leaks, deliveries of objects lost with the queue off, and early deliveries (`garbage_delay`) are checked as before. But the checker infers the restart from the shard's state: any `resume` in a step that changes the first timestamp. So it would excuse a restart after a command's own suspension, which the manual does not allow. That costs a delay, and no data |
| 08ec062e: `test_file_of_a_killed_restore_that_is_deleted_with_the_queue_off` | **Right requirement, weak on a busy host** | It was an expected failure that demanded no delivery at all, which is a leak. It now demands none within the 3 s delay since the second delete, which is what the manual promises. It cannot fail by chance. But it passes without the fix if the delete and three commands take 3 s; they took 2.3 s at a load average of 70. Measuring from the start of `garbage resume` would widen that margin. Both new tests passed |
| 327bfcce: `ShardsOfALeaderShareAFollowerAsTheNamespaceGrows`, 16M to 32M | **As strict** | Both sizes are exactly the threshold of their time, so each step still adds shards. Before and after, the test does not assert that it did |
| 327bfcce: `AddsAShardForEachNodeOnlyWhenNoneHasRoom` | **Stricter** | It now bounds the threshold from both sides, at means of 31.3M and 32M, and keeps the case of one large shard. Its name describes the former rule |
| c46ce975: two mount tests wait for the store to have one object | **As strict, but for time** | They still require exactly one object with the former contents. A leaked staging file fails after 60 s. They would accept a late removal, which the manual does not exclude |

## A command that a partitioned node could repeat

An earlier reproducer cuts one of three nodes off from its peers, runs an administrative command and then its opposite, heals the partition, and requires that the second holds. It now fails in its set-up:
`garbage enable` refuses with "nodes [3] are down".

**The refusal is right.** The queue had never been configured, so the disk of node 3 has no sign of it, and a recovery from that disk could bring back files whose data was freed.
[The manual](../../docs/freeing-data.md#starting-the-queue) states the rule. Six refused commands left the queue off, without a delay or a suspension, also after the partition had healed.

**The property holds.** A copy that enables the queue before the first cut kept the second command of all five pairs: the balancer on and off, a quota cleared and set, a delay of 0 and of a day,
the queue enabled and disabled, and the reverse. In the three pairs of the queue, a first command took over 1.5 s, which is the script's sign that it had tried the node that was cut off.
In the other two, none of 15 did, so those are weak evidence.

## Overlapped steps of a directory's transaction (12261441)

Reading the change found no defect. An early probe is only a hint, since the prepare round discovers the shards again, and a wrong prediction of the quotas aborts the attempt.

`LostCoordinatorTest.RenameThatOnlyOneParticipantCommittedFollowsItsDestination` is **as strict**. It now waits until both participants hold locks, which the owner's lock implied under the former order.
Its assertions are unchanged. The change allows a new state that it does not cover: the coordinator is lost while the fragments have prepared and the destination has not.

On five real nodes, four clients renamed eight directories of 2 to 8 fragments into each other and between five shards, while their destinations' quotas and seals changed. Two runs had 20 s without faults,
and then 30 kills, pauses or losses of 30% of the datagrams. No call of about 9,000 successful renames and 40,000 refused ones timed out. Each of 785 snapshots had every entry once. In the end the quotas equalled a walk, no intent
remained, no garbage was queued, and `admin check` passed. Without faults, on a busy host, a rename's median was 12 ms in both runs, and 18 ms in one run before the change.

## Overdue lookups that share frames (f3c16565)

It changes no existing test. One asyncio client sent 4,000 lookups in about 5 s while 30% of all datagrams were lost, three times, once with a paused node. All 12,000 answers were right.
Before the change, 188, 829 and 429 of them timed out after 10 s. The slowest now took 6.7 to 9.4 s, so little margin is left at that loss.
