# A write failed at once while its quota's shard had a failover

**Problem.** The upgrade test under faults failed in 1 of 7 runs on a busy host. A `mkdir` with a timeout of 120 s got `unavailable` within milliseconds,
just after a node had crashed. The directory had a nearly full quota that spans shards.

**Cause.** A shard that cannot confirm a restriction, or has used its allowance, applies the write with the result `unavailable`. It sent that as an answer,
which ends the call. In 0.2.0 that needed a full quota. With allowances it can happen to a quota that is half empty, in any outage of over 1.5 s.

| Option | Result |
| --- | --- |
| Let the test accept the error | Users' jobs would still fail in an outage that their timeout covers |
| Retry `unavailable` answers in the client | Clients of 0.2.0 would not |
| Record the result as refused at apply, and refuse the transaction's vote | Two places, and a change of an apply result, which needs the feature version |
| **Send a recorded `unavailable` as a refusal** | One place, on the leader. Both mean "final and not applied", and every released client retries a refusal with backoff |

**Cost.** In a long outage, such a write now fails at its deadline, and each retry takes a log entry, at most two a second after the first second.

**The test.** Nodes of 0.2.0 still answer at once, as their manual says. So the test under faults accepts that answer, which has no cause in its message, until the
last old node has gone, and never afterwards. The rolling test accepts none.

**Wrong guess.** We first suspected an earlier failure of the rolling test, in which `status --wait` timed out on four overloaded cores. Its logs suggest another
cause: a starved node declines the leadership that the controller wants to return to it.

## Two more answers about quotas, from the random simulation

- `quota ls` omitted the quotas of a shard whose disks were full, and exited with 0, as in 0.2.0. The shard counted the listing as logged work and refused it, and the
  command took the refusal for an empty page. Both are fixed. The other callers of that relay already checked the error.
- After a migration of a quota's directory, its new shard confirmed an unconfirmed restriction until its first poll of a silent shard had failed. Creates got
  `quota_exceeded` at 5 of 6 entries, since the saved reply of the silent shard still had two files that had left it.
