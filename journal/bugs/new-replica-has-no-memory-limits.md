# A new replica had no memory limits until its node's next measurement

**Found by** three of 585 new seeds of the combination simulator (2933886528, 2933886636 and 2933886815 at 01a5a2cb). A node that had just joined exceeded its limit with pinned pages and images of cuts.

**Cause.** The limits in `ReplicaContext` start as unlimited, and only `LoadMonitor` sets them, every 125 ms. A replica that was added to a running node could apply its shard's whole log in that time,
with each cut that the log had. Its state could grow without a limit too, as with a large tree that a later entry removes.

**Fix.** A new replica starts with the minimum of each limit, as on a full node. The next measurement replaces them.

**Cost.** A new replica may pause its catch-up for up to 125 ms, once, and may drop a cut of its log that would have fitted.

**Rejected.** A measurement at each creation: it would renew the allowances of the other replicas too, many times in one interval.

**Tests.** `NewReplicaMemoryTest`. Without the fix, its node with a limit of 1.0 MB took 1.5 and 1.4 MB.
