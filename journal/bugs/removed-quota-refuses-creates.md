# A removed quota refused creates in a new directory at its path

**Found by** a model as tester of resources, as a regression of the [shares of teams](../design/memory-shares-of-teams.md). A quota exceeded its share of queued locations, and its directory was removed.
Creates in a new directory at that path, below a quota of `/`, failed with `no_space` until the locations were collected.

**Cause.** The shard with the locations refused writes below the recorded path by itself. Only the quota's shard checked that the path still had a quota.

**Fix.** The quota's shard answers a report with `not_found` if the quota is gone, and the reporting shard refuses only after any other reply or a timeout.

**Cost.** The local refusal starts one round trip later, or 1 s while the quota's shard is down. A new quota at the same path still inherits the queued locations.

**Test.** `QuotaGarbageTest.RemovedQuotaRefusesNoCreateInANewDirectoryAtItsPath`.
