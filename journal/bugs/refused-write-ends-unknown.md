# A write that was always refused could end with `outcome_unknown`

**Found by** CI. After other changes had shifted the simulator's random numbers, two tests of quotas got `outcome_unknown` where the manual promises `unavailable`.

**Cause.** A shard refuses a write for certain while its quota's shard is silent, and the client retries after a random backoff. An attempt that started just before the deadline was still in
flight then, so the call was in doubt. That happened to 17 of 2,000 calls. A first test with 200 sequential calls did not hit it.

**Fix.** After a certain refusal, a write is not sent again within four times its last attempt's duration of the deadline, and at most 1% of its timeout. It ends with `unavailable`.
An attempt that is much slower than the one before can still end in doubt, which is then the true answer.

**Test.** `QuotaCeilingTest.RefusedWriteNeverEndsWithAnUnknownOutcome`.
