# With slow syncs, a leader never handed over, and elections repeated

**Found by** a tester of the fixes, a model. With syncs of 70 ms, the drain of a leader under writes did not end. With 300 ms, a failover took 4 to 9 terms and up to 27 s.

**Cause.** A transfer had 120 ms to commit the log, which takes up to two syncs. A voter campaigned 240 ms after its vote, before that was synced and sent.

**Fix.** Each replica times its writes. If the last two took 20 ms or more, a transfer, a campaign and the wait after a vote get three times the shorter of them in addition, at most 3 s.
That did not end the drain: followers with slow disks also declined every transfer. A leader now accepts such a target if it must leave, or if its own disk is slow too.

**Test.** `SlowSyncTest`. **Cost.** On slow disks, a transfer that fails holds writes for longer. Only the local disk is measured.
