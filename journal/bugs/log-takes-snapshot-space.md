# The log took the space of the snapshot that would have freed it

**Found by** the operations tester, a model. Another program used all inodes. The log then filled the disk without a warning, and no write succeeded after the inodes were free again.

**Cause.** The space levels counted only bytes, while neither a snapshot nor a segment could be created. And level 2 let deletes use all remaining space, so no snapshot fitted afterwards.

**Fix.** A lack of inodes is level 1. All writes wait (level 3) while the snapshots still fit, but with less than 16 MiB to spare, and the log is growing. That rule has no state, so a restart does not reset it. It does not
apply if another program has taken the snapshots' space, since only deletes can help then. Two more changes were needed to resume: the log starts a new segment without a write, and
deletes an oversized segment instead of recycling it.

**Test.** `FullDiskTest.WritesResumeAfterATimeWithoutInodes`. **Cost.** On a nearly full disk, deletes can wait for a round of snapshots.
