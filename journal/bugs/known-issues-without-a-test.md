# Known issues that had no test

A developer, a model, wrote expected failures for them. No product code changed. Simulated figures are the range of 12 seeds, unless the row says otherwise.

## Known only from the code before

| Issue | Result |
| --- | --- |
| Cancelled locations stay charged to their quota | Shown. All 135,000 bytes stayed after the cancellation of 15,000 locations behind 30,000 older ones |
| A new quota at a removed one's path is charged for it | Shown. Its first file got `no_space`, and that of a new quota at another path did not |
| A renamed quota is charged too little | Shown, and it blocks others. A team that renamed its directory before each removal of a partition filled a shard in 102 rounds. Without the renames, 400 rounds did not (one seed) |
| Sustained batches are slow while only TCP fails | Shown. 20 batches of 4,096 lookups took 16 s instead of 17 ms (one seed) |
| Waiting writes learn late of a leader beside two dead replicas | Shown, and wider than the reading. After an outage of 5 s, the last of 100 writes ended 0.7 to 1.7 s after the election. It took 0.7 to 0.8 s with one dead replica, and 0.3 to 0.8 s with none (three runs each). That part was not traced |
| A read plan with relays keeps too high a capacity | Neither shown nor refuted. When frames became six times as costly under a plan, lookups waited for up to 1.1 s, and recovered in 3 s. A build that lowered the estimate of each saturated node did the same, so the estimate was not the cause |

## The margins of the timed tests

| Test | Promise | Measured |
| --- | --- | --- |
| A burst on links with queues of 10 ms | No failure | 2,500 to 6,400 calls |
| Ten bulk writers on a full link | No failure | 11,800 to 25,300 of 30,000 items. One writer alone had none |
| 80% of the attempts are lost for 20 s | No failure | 93 to 226 calls. At 50% and 60%, none failed (three runs) |
| 15% loss and 40 ms of jitter | A median of at most 139 ms | 376 to 546 ms |
| A paused host under four busy clients | 30 ms | 212 ms. 100 clients with 3,000 lookups/s needed 13 ms (one run) |
| Syncs of 4 s beside a dead host | No failure | 54 to 97 writes |
| A flood through relays | A p99 of at most 2.6 ms | At least 9 ms in 30 seeds. Without relays it was 1.9 ms, but 5 ms at a slightly lower rate, so that control is marginal |

## Attempts that showed nothing

- **Two changes of address.** Three nodes moved one at a time with obsolete seeds. The first then moved again after 0 to 5 s, with a stop or a kill, and found its peers in all six runs.
- **A fork of 0.2.0.** An old copy of a cluster's first node took a write alone, and then met upgraded nodes, once as a voter and once drained. `status` named its replicas as diverged both times. A fork of several nodes was not tried.
- **The drain of a scan's only replica.** The cluster must first grow, and the drain had not ended after 25 s, which is too long for a test.
- **New clients that start together.** With 3,072 routes, the second lookups of 4,000 simulated clients all ended within 20 ms. The simulator lacks the [page faults](../design/cold-clients.md#the-burst-was-mostly-page-faults) of real clients.
