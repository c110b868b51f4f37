# A probe of a dead replica missed the new leader

Found by CI: `ShardsServeWithASlowHostBesideADeadOne/0` lost a write after an unrelated change had shifted its seed.

**Symptom.** With syncs of 1 s beside a dead host, the oldest write timed out, in seed 0 only 3 ms before its commit. 2 of 60 seeds failed.

**Cause.** A replica reports a new leader to the writes that it has refused in the last 500 ms. The delay between two probes respected that limit, but the timeout of a probe at the dead replica was about 600 ms.
If the election ended then, no report came. The next probe was accepted alone, and the other writes followed 450 ms later, too late for its batch.

**Fix.** The timeout of a probe that follows a refusal ends 400 ms after that refusal, but lasts at least one retransmission timeout. Further timeouts back off as before. 0 of 200 seeds fail.

**Cost.** A shard with a dead replica and no leader gets somewhat more probes. With two dead replicas of five, a report can still be missed.

**Test.** `ShardsServeWithASlowHostBesideADeadOne`, seeds 0 and 22.
