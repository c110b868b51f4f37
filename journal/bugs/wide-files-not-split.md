# A shard of few wide files was never split

**Found by** the tools tester, a model. A restore of 10,800 files with 1,000 locations ended with `no_space`, while 6 of 9 nodes were empty.

**Cause.** The size cap counts entries, and was at least 32,000. Below 100,000 entries, the balancer also assumed 64 bytes for each.

**Fix.** It measures the size of an entry from 4 MiB on, and lowers the cap to a sixteenth of a node's memory.

**Test.** `WideFileTest.FewFilesThatTakeMuchMemoryAreSpread`.

**Cost.** None for ordinary files. The size is still the cluster's mean, so a few wide files among many narrow ones count as narrow.
