# `recover-shard` erased the last copy of entries

**Found by** the membership tester and the tester of the manual's caveats, both models.

**Symptoms.** While the survivor was down, a directory was renamed out of a subtree, and the subtree then migrated. The recovery erased the
directory's 100 old files, and reported nothing. In a joint recovery of two shards, the older copy of a renamed directory displaced the newer one with
all its files, and an updated file went back to a freed location.

**Cause.** A stale range or a duplicate directory was dropped with everything below it. Of two offline copies, the lower shard number won.

**Fix.** Before any plan that removes something, each offline shard reports the ids that the plan would keep and those that it would erase. An id
that would then exist nowhere is moved to its old path below `/lost+found-ID` instead, and the plan is made again. This is one check for all kinds of
removal. Two offline copies are ranked by version, by whether a rename has copied the directory, and by the time of the shard's last write.

Turning the dropped range into the lost+found partition would have been cheaper. It was rejected because the range shares its directory key with
the live directory, and a later merge would join them.

**Tests.** Three in `RecoveryLastCopyTest`. `RandomLostMajorityTest` now checks that no file id disappears.

**Cost.** A file that its new owner has deleted comes back in lost+found, since no surviving log tells it from a renamed one. One more scan of the
offline shards in each round that removes something.
