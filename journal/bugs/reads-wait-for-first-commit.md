# Lookups waited for a new leader's first commit

**Found by** `DiskStallTest.LookupsContinue/14`, after an unrelated change had shifted its timing. A lookup had no answer for as long as all disks were stalled.

**Cause.** A leader had just been elected, and could not commit the first entry of its term. It still gave its followers that entry as their read index. So they took it to be
responsive, and started no position round.

**Fix.** A leader ignores the read requests of followers until that entry has committed.

**Test.** That case, unchanged.

**Cost.** After an election, a follower's read may wait for one more retry.
