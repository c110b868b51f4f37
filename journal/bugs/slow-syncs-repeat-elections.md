# With syncs of a second, elections repeated after a restart

**Found by** a tester of the fixes, a model. With syncs of 1.2 s on three nodes, a restart of the leader left its shard without one for 25 to over 50 s.
In the simulator, with that disk latency, most runs have no leader after 200 s. At 600 ms, 2 of 20 have none.

**Causes**, from traces of the simulator:

1. A candidate requests votes only after its sync, but a granted pre-vote defers other campaigns by only 20 ms. So two replicas campaign in one term.
2. The other candidate's rejection cuts a campaign to at most 80 ms, while the deciding vote is still being synced.
3. Timeouts start before the local sync, and a restarted replica has no latency samples, so it has no allowance.
4. A vote took up to 4.8 s to become durable, but `kMaxWriteLatency` limits the allowance to 3 s.

**Fix.** Four changes together gave 10 to 16 s in 30 runs: a limit of 5 s, the allowance after the first pre-vote of a term,
the allowance after a rejected vote, and no timeout while a stalled disk holds a vote.

**Failed attempts.** The limit alone left 18 to over 200 s. The four changes were first withdrawn because two tests failed, but caused neither failure.
`WriteToSlowDisksIsAnsweredOrRefusedWithin500Milliseconds` measured 514 ms ([dependent-calls-block-others.md](dependent-calls-block-others.md)). And seed 2 of `GroupsStaySafeAndRecover` left an
empty replica on a node outside its group. That replica asked only its creator whether it was a member, and the creator had left the group before it. An empty
replica now also asks the voters that its recovery found. A real node asks the leader in the cluster map too, which that test's hosts do not have.

**One slow voter.** Another tester of the fixes, a model, then found no leader for 40 s if only one survivor was slow. The allowance comes from the candidate's own disk,
and its backoff ended at 1.9 s, before the vote was durable. It now grows to 7.7 s, which is also the delay after a lost vote in the seventh campaign in a row.
The election then took 17 s, and 38 s in the simulator, where writes are as slow as syncs. A vote that takes over 7.7 s still elects nobody.

**Regression.** That tester also found that the higher limit let a failed leader transfer hold all writes for 15 s. Transfers keep the former 3 s.

**Tests.** `FailedTransferHoldsCommandsForAtMostThreeSeconds`, `FastCandidateWaitsForASlowVoter`, `ShardWithSlowSyncsElectsALeaderAfterARestart`, `EmptyReplicaQueriesTheVotersThatItsRecoveryFound`.

**Cost.** If a replica's last two sampled writes took 20 ms or more, a candidate that fails delays that replica's campaign by three times that latency, at most 15 s.
