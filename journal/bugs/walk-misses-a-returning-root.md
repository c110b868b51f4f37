# A walk omitted entries while its root was renamed away and back

**Found by** a model as tester of the core.

**How it showed.** At a round trip of 60 ms, 30 of 61 successful calls of `walk` and `get_disk_usage` returned 809 to 2,043 of 3,000 files.

**Cause.** [The former fix](scans-hide-missed-entries.md) skipped a directory after 16 misses, each followed by a check that found the root. It took those as independent. But a rename takes as long as a read, so each page met the root away, and each check met it back.

**Fix.** A skip needs evidence from one instant. After a miss, the scan follows the path from the root: it lists the hash of the next name in each ancestor, with that ancestor's id. It skips the directory only if such a page lacks the name, or has another id for it.
If the directory is still there, the scan reads it again. From the second miss on, it repeats each check with a probability of one half, which breaks the lockstep. After 64 rounds it fails with `not_found`. Old nodes answer these requests too.

**What the first version broke.** It repeated only the last level's check. The same tester renamed a subdirectory away and back, and 16 of 188 walks of the unchanged root failed: its parent's check always found it, and its own check never did.
The test is `WalkEndsWhileASubdirectoryIsRenamedInStepWithItsRequests`.

**Cost.** A directory that has gone costs one query for the hash seed, and one request for each level, instead of 32 requests.

**Tests.** `WalkCompletesADirectoryAfterItsRootHasReturned`, now also with 20 misses, and `DiskUsageFailsIfItsRootIsAwayForEachRequestOfADirectory`. `WalkSkipsADirectoryThatWasRemoved` had only refused the directory's pages, which is the bug's own case; it now removes the entry.
