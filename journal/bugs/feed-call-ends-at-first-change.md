# A feed reader missed an expired shard, or expired without a visible backlog

**Found by** a model as tester, without a fault.

- A poller with a new client for each call got 1,500 changes of one shard in 40 polls, and neither a change nor `cursor_expired` of another, whose buffer had wrapped.
- A reader of a quiet path with 1 s of work for each batch expired after 25 s, although no batch had more than 5 changes.

**Cause.** A call ended at its first change. So it passed at most one reply of 128 KiB of each shard. An expiry takes two passes over the replicas, and their count lives only in the cached reader.

**Fix.** A call starts a *survey*: it asks each shard for its end without waiting, and reads up to there or to the limit. It never ends while a replica's `cursor_expired` is unresolved, or before each shard has answered the reader once or failed at every replica.

| Option | Result |
| --- | --- |
| Finish each call as one with a timeout of 0 | One unreachable shard would stall all changes, and each batch would need every leader |
| Keep the failure count in the cursor | A new format, and a call can still end before the first refusal arrives |
| Wait for a fixed time | A paused first replica hides the expiry from every new reader |
| A survey in every call | A fast loop would abandon 100 long polls a second at each shard, and add a round trip to each change |
| **A survey at most every 100 ms** | Chosen. A faster loop keeps its requests running anyway |

These options were reasoned through, and not built.

**Cost.** Up to 10 more requests a second for each shard and busy reader. A new reader waits up to 1.5 s for each silent replica of an unreachable shard. A cached reader skips a request that is 250 ms late, and later the whole shard until it answers.

**Tests.** `test_change_feed_readers.py`.
