# A shard without a majority filled the shared disk

**Found by** the storage tester, a model. One uncommitted entry kept 346 MiB of log, and a healthy shard refused all creates.

**Cause.** Segments are freed from the front, and no snapshot frees an uncommitted entry. Packing would free the later ones, but it was off during
a bulk load and on a nearly full disk. Only the groups of the oldest segment were forced to take a snapshot, so only the one that could not.

**Fix.** Segments with at most a sixteenth of their entry data left are packed in both states, once they exceed eight segments or the surplus space. A
healthy bulk load forces its snapshots before that. Urgent snapshots are for the oldest segment that is not packed.

**Rejected.** Appending the pinned entries again: a replica without its state can pin a log of any length.

**Tests.** The two `LogPackingTest.GroupThatCannotCompact` cases. **Cost.** One read of each such segment, and a small file for it until the group resumes.
