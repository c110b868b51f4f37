# Followers refused reads after a membership change

**Found by** a shifted seed: a lookup took 212 ms in `NodeFaultTest`, with the leader's datagrams blocked while it removed a voter. 9 of 40 seeds failed.

**Cause.** The removed voter redirected the client, with the new location and its [required entry](client-reaches-a-fork.md). The followers had that entry, but did not know that it had committed, so they refused the read.
The client then suspected all of them, tried the silent leader, and got no hedge, because a hedge never goes to a suspected node.

| Option | Result |
| --- | --- |
| More hedge tokens, or hedges to slow nodes | The same 9 of 40. The budget was the wrong guess |
| After a refusal, a hedge may go to a suspected node | 23 of 120 seeds, with 31 to 60 ms: the followers refuse until the next heartbeat |
| A follower accepts an entry that it has but has not committed | Not built. The leader of a fork could still replace that entry, and the queued read would get its answer |
| **The leader sends a heartbeat when a membership commits** | 0 of 40 |

**Test.** `ConsensusTest.FollowersLearnTheCommitOfAMembershipWithoutAHeartbeat`. **Cost.** One message to each follower for each membership change.

## Lookups without a hedge token still take 210 ms

`ridgeway-simulate-burst --nodes 16 --clients 450 --capacity 4000 --loss node --burst-seconds 4` has 64,000 lookups. None takes over 15 ms. With `--stall-ms 13`, unnecessary hedges have used some clients' tokens before:

| Variant | Lookups over 150 ms | Slowest, ms |
| --- | --- | --- |
| Unchanged | 16 | 235 |
| A client may overdraw its budget while it suspects any node | 18 | 227 |
| It may always overdraw it, which saves up four hedges | 3 | 216 |
| That, and a first hedge may go to a slow node | 0 | 51 |

The last passes the 347 simulated tests of the request path. **It was not adopted.** On 16 real nodes, [three saved hedges](../design/slow-nodes.md#hedges-and-relays-near-capacity) at least doubled the lookup p99 at the start of `peak`,
which the simulator does not show, and we could not repeat that measurement. It is two deletions in `RetryPolicy::TryChargeHedge`, so try it first on a quiet host of 32 cores.
