# An old copy that consists of hard links passed for the original

**Found by** a model as tester of the core.

**How it showed.** A stopped node's directory was saved with `cp -al`, and put back after further writes while its only witness was down. The node voted at once, and 2,730 of 3,000 acknowledged files were `not_found` for good.

**Cause.** The linked segments keep their inode, birth time and mark, and even receive the later writes. The copy lacks only the later segments, and has the old manifest. Nothing in a full segment said that it has a successor.

**Fix.** The commit that starts a segment also writes an end block after the last batch of the former one, before it is reported as durable. A log whose newest segment has an end block counts as a copy.
The block is not synced, so each start writes it again. It is no valid header, so earlier releases ignore it.

| Rejected on paper | Why |
| --- | --- |
| Remove the former segment's mark | It misses file systems whose mark is the change time, and a recycled file gets a mark again |
| A link count above 1 | It is 1 again once the original is removed, and it would make the original a copy |
| The identity of the directory | The files can be moved back into the same directory |

**A wrong first version.** The block can extend its file. A recycled segment then recorded that unsynced size in its checkpoint, and was `truncated` after a power loss. `LogCrashTest` found that, and recycling now syncs the file.

**Cost.** One write of a block for each segment and each start, and one sync in the background for each recycled segment.

**A gap that a second model as tester found.** The block often extends its file, and a full disk causes an early rotation. The failed write was ignored, so after 1.5 s of a full disk the copy passed in 6 of 30 rounds. The write now uses the log's reserve, as a batch does.

**Limits.** Segments that 0.3.0 has ended have no such block. Nor has one that ended when the reserve was used up. A start writes only the block of the segment before the newest again, so a power loss can also erase that of an earlier one.

**Tests.** `LogWithoutItsLaterSegmentsIsACopy`, `SegmentThatEndsOnAFullDiskGetsItsEndBlock` and `test_old_copy_of_hard_links_does_not_vote`. `DamagedLastBatchOfOlderSegmentIsCorruption` now damages the block before the end block.
