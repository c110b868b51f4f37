# In an overload, a write to a moving subtree waits over 500 ms

**Found by** the overload tester, a model. With 3,000 clients on an overloaded shard, such a write had neither an answer nor a refusal for up to 2 s, which misses P4. Not fixed.

**Cause.** The write waits for its send interval, or its datagram is dropped and its retry waits for the budget. A reply to each client within 500 ms takes about 4,300 frames a second in the
simulated case, where a node can answer 4,000, and a refusal costs as much as an answer.

**Attempts.** The first added a request without any effect, with which a client asked a follower to refuse its waiting writes, or to end their interval. The second shortened the waits.
Simulated with 3,000 clients at three times the capacity, on two to four seeds each:

| Variant | Longest time to an answer or a refusal, ms | Median latency of the load, ms |
| --- | --- | --- |
| Unchanged | 1,225 to 1,259 | 863 to 871 |
| Ask a follower after 380 ms | 1,144 to 1,251 | 907 to 957 |
| After 250 ms | 1,266 to 1,292 | 882 to 946 |
| Wait for at most 350 ms of a send interval | 1,244 to 1,272 | 868 to 903 |
| That, and ask a follower after 380 ms | 1,230 to 1,251 | 937 to 978 |

None was kept. My wrong guess was that the followers had spare capacity. They answered only 53 to 61% of those requests, probably because they also get the first retries of all clients, and the
redirects after the handover. Most late writes had been sent and had timed out, so the send interval was not their cause.

A second set of attempts sent fewer frames before any send interval is known, so that followers would have time to refuse. One seed each:

| Variant | Longest time to an answer or a refusal, ms | Median latency of the load, ms |
| --- | --- | --- |
| Unchanged | 1,259 | 871 |
| A write's first timeout is at least 230 ms | 1,097 | 881 |
| It is random, up to 400 ms | 1,115 | 868 |
| No new write is sent while the oldest is in flight | 1,104 | 751 |
| That, with each of the two timeouts | 1,133; 1,155 | 728; 715 |

None came near 500 ms, and each would delay writes in a failover or behind a slow write, so none was kept.

**Not tried.** Any node of the cluster could refuse. That would spread one shard's overload to all others, against P5, and no write would end sooner.

**Test.** `KnownOverloadedMigrationIssueTest` is expected to fail.
