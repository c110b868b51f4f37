# Each write to a shard without a leader polled by itself

Found by the saturation tester and by the code review, both models.

**Symptom.** With three nodes cut off from each other, a client with 125 creates/s sent 7,600 datagrams/s. The manual promised about
133. With two of three nodes killed, half of the attempts went to the survivor, which the election needs.

**Cause.** `not_leader` and an unreachable node cleared the call's need for a token, and a follower refuses a write at once. So only
the backoff of each call limited it: 60 to 84 attempts. A new leader then got all writes in doubt at once, at the normal priority.

**Fix.** `LeaderSearch`: once all replicas have refused a write, it is the only one that `FrameSender` sends to that shard. A read that
all have refused needs tokens. A redirected write keeps its window slot, and a new leader gets the old writes as overdue ones, through
their window. See [the design](../design/leader-search.md).

**Tests.** `leaderless_shard_test.cc`, and `SingleWriteSoonProbesALeaderlessShardSlowly`. `AttemptChecker` asserts a bound in every
run of the simulator.
