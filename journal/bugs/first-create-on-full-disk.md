# A client's first create on a full disk waited for its timeout

**Found by** the tester of the documented caveats, a model. It ended with `outcome_unknown`, and the next one with `no_space`. **Partly fixed.**

**Cause.** A final refusal needs a log entry, because a delayed copy of the request could still be applied. So a client asks first, but only once it knows of the full log.

**Fix.** Each reply with routes says whether any node's log is full, and the client then asks before its next create on each shard.

**Still open.** A client that has had no such reply since the log filled up learns of it from its first refusal, and that write waits.

A second look, by reasoning only, found no fix that is worth its cost. The refused datagram may have a duplicate that reaches a later leader, so `no_space` needs a durable record, or a clock. A record for each client
would use the space that is kept for deletes and elections. A fence by issue time would make an answer depend on two leaders' clocks. And a check before each idle client's create would double the requests at the start of a checkpoint.

A record in the leader's memory is not enough either: a request can be replayed until its ticket expires, after a restart too.

**Tests.** `FullDiskTest.FirstCreateOfANewClientIsRefused`, and the expected failure after it. **Cost.** One round trip before some creates, while a log is full.

**Logging the refusal at level 2, built and undone.** A create that the check would refuse was proposed with a logged `no_space`, which is final. That ended the expected failure on only one of two seeds.
With 100 idle clients and the simulator's small reserve, the first 26 and 22 got `no_space`. Their entries then used up the space for deletes, and a `delete` timed out.
So it trades the only way to free a full disk for a better error code. A budget for each leader was not built: it would leave the issue for the later clients, and at level 3.
