# `admin check` misses a file at both paths if the garbage queue is off

Found by a model as tester. Open.

**Symptom.** A rollback erased a rename from its source shard. The manual said that `admin check` finds the file at both paths, but it printed `ok`. The delete of one returned the location of the other.

**Cause.** The check finds such a file only as a shared location, and files may share locations while the queue is off. It does not compare the ids of different shards.

**Not fixed.** Searching for shared locations regardless would fail the check of clusters that never had a fork. A comparison of all ids is the right check, and we did not build it. The manual now states the condition, and how to find equal ids with a walk.

**Test.** `RollbackReportTest.KnownIssueCheckFindsAFileAtBothPaths` is an expected failure.
