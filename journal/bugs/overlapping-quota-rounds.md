# An idle quota was never exact on a slow network

**Found by** a model as tester of the core.

**How it showed.** With a round trip of 80 ms, each `get_quota` of a quota on three shards took 2.3 s and returned an estimate.

**Cause.** An exact sum needs the replies of one round. The periodic round began while polls were pending, and a waiting reader then began another every 20 ms, so each reply belonged to an earlier round.

**Fix.** A round waits for the polls of the previous one, for up to 100 ms plus four round trips.

**Cost.** A silent shard delays one round by that time for each of its polls, which is once a second.

**Test.** `QuotaTest.IdleUsageIsExactOnASlowNetwork`.
