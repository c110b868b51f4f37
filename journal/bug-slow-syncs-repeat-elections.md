# With syncs of a second, elections repeat after a restart (open)

**Found by** a tester of the fixes, a model. With syncs of 1.2 s on three nodes, a restart of the leader left its shard without one for 25 to over 50 s.
In the simulator, with that disk latency, most runs have no leader after 200 s. At 600 ms, 2 of 20 have none.

**Causes**, from traces of the simulator:

1. A candidate requests votes only after its sync, but a granted pre-vote defers other campaigns by only 20 ms. So two replicas campaign in one term.
2. The other candidate's rejection cuts a campaign to at most 80 ms, while the deciding vote is still being synced.
3. Timeouts start before the local sync, and a restarted replica has no latency samples, so it has no allowance.
4. A vote took up to 4.8 s to become durable, but `kMaxWriteLatency` limits the allowance to 3 s.

**Failed attempts.** A limit of 5 s alone left 18 to over 200 s. Four changes together (slow-sync-election.patch) gave 10 to 16 s in 30 runs: that limit, the allowance after the first pre-vote of a term,
the allowance after a rejected vote, and no timeout while a stalled disk holds a vote. They were not kept, because two tests then failed, for causes that were not traced.
`WriteToSlowDisksIsAnsweredOrRefusedWithin500Milliseconds` measured 514 ms, and seed 2 of `GroupsStaySafeAndRecover` left an empty replica on a node outside its group.
The first failure turned out to be independent of them (bug-dependent-calls-block-others.md).

**Test.** `KnownIssueSlowSyncsRepeatElectionsAfterARestart`.
