# Small batches of writes waited for a failing TCP connection

Found by a model as tester, in the change that made [a write count as six lookups](../design/load-on-two-threads.md) toward a connection. No release had it, and no call failed.

**Symptom.** If new connections were dropped while UDP worked, each batch of 50 creates took 270 ms: 1,120 creates a second instead of 22,000 to 32,000. With 2% loss, the rate was 5,000 to 8,000 instead of 13,000 to 28,000.

**Cause.** Batches of 16 to 95 writes had begun to use TCP. An attempt in a stream times out 250 ms later, and TCP retransmits after 200 ms. Only the rate of calls chose the stream, and such slow batches still sustained that rate.

**Fix.** A write in a stream has stalled if it times out, or takes 200 ms and eight mean round trips, unless the shard states an overload. For the next 5 s, a write to that shard counts as one lookup, as in 0.3.0. The period doubles up to 80 s while stalls repeat.
Waiting for an established connection was not built: it would not help under loss.

**Measured** on four shared cores, with batches of 50:

| Case | With the fix | Before writes counted six times |
| --- | --- | --- |
| Connections dropped, 14 s | 47,400/s, with 2 slow batches | 50,100/s, with none |
| The same, three runs of 4 s | 33,500, 31,000 and 28,500/s | 41,700, 37,700 and 45,500/s |
| 2% loss, 14 s | 24,300/s, with 5 slow batches | 27,800/s, with 3 |
| The same, three runs of 4 s | 21,000, 21,100 and 18,900/s | 22,000, 25,100 and 25,900/s |

A load of 2M entries on four nodes, with the loader before and after the fix, took 11.7 and 11.5 s from 12 processes. The host sent 56 and 51 datagrams for 1,000 entries, those among nodes included, against 65 with the old threshold.
From two processes it took 11.9 and 10.2 s before, 15.2 and 9.3 s after, with 29 and 26 datagrams against 32 and 25. Other work shared the cores.

**Costs.** One batch in each period still waits about 250 ms. A leader that pauses also moves a load's writes to datagrams for 5 s. Batches of 96 or more calls above 5,000 a second use TCP despite stalls, as in 0.3.0.

**Tests.** `BulkDeliveryTest.WritesReturnToDatagramsWhileConnectionsFail` and `BulkDeliveryTest.WritesUseDatagramsForALimitedTimeAfterARetransmission`.
