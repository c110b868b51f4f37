# A client's first create on a full disk waited for its timeout

**Found by** the tester of the documented caveats, a model. It ended with `outcome_unknown`, and the next one with `no_space`. **Partly fixed.**

**Cause.** A final refusal needs a log entry, because a delayed copy of the request could still be applied. So a client asks first, but only once it knows of the full log.

**Fix.** Each reply with routes says whether any node's log is full, and the client then asks before its next create on each shard.

**Still open.** A client that has had no such reply since the log filled up learns of it from its first refusal, and that write waits.

**Tests.** `FullDiskTest.FirstCreateOfANewClientIsRefused`, and the expected failure after it. **Cost.** One round trip before some creates, while a log is full.
