# Open scans stalled the writes of all teams

**Found by** a model as tester, in a round on resource limits against release 0.3.0.

**How it showed.** On nodes that were 74% full, 40 open exports made another team's updates wait for up to 2.7 s.

**Cause.** Writes waited while the old pages were at their limit, and a replica dropped one cut for each measurement, every 125 ms. The cuts share their old pages, so only the last drop freed them.

**Fix.** A leader drops all scans when a write would wait for old pages, and a follower when an entry takes it above the limit. New scans are refused near the limit, so they no longer shield a backup's cut either.

**Tests.** `PinnedMemoryTest.ScansFailBeforeAWriteWaits`, `CutMemoryTest.AllScansGoAtOnceAndBeforeABackup`.
