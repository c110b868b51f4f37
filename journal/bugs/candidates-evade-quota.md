# Sweep candidates and purged trees counted for no quota

**Found by** a model as tester, in a round on resource limits against release 0.3.0. The case of purged trees was a known issue.

**How it showed.** A team with a quota of 1,000 entries replaced the 200 files of a clone again and again. Within a minute 7.7 million candidates filled all nodes, and another team's first create got `no_space`. No metric counted them.

**Cause.** A replica attributed only the growth of the garbage queue to a partition, and not that of the candidate queue. A purge happens in the trash's partition, which has no quota.

**Fix.** `ReleaseTracker` attributes both queues, and a sweep passes the candidates' shares on to the locations that it queues. A purged or removed tree is attributed to the local partition that had its entry. `ridgeway_sweep_candidates` counts candidates.

**Later.** The attribution missed a shard that has no partition below the quota, and the trash itself. [The shares of teams](../design/memory-shares-of-teams.md) cover both.

**Tests.** `QuotaGarbageTest.QuotaLimitsTheCandidatesOfSharedFiles`, `QuotaGarbageTest.QuotaLimitsTheLocationsOfPurgedTrees`, `GarbageAttributionTest`.
