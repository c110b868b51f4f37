# A rename into a quota timed out during the upgrade from 0.3.0

**Found by** a model as tester of the operator's tools. No release had the bug.

**How it showed.** An upgraded node led the source of a directory with a partition, and a node of 0.3.0 led the destination, below a quota. Each rename, and each restore from the trash, timed out.

**Cause.** The coordinator predicts the restrictions that the directory inherits from the reply to its probe. A reply of 0.3.0 has none, which it took for an empty list. The vote contradicted that, so it aborted each attempt.

**Fix.** A reply without that message predicts nothing. The coordinator then waits for the vote before it locks the subtree, as 0.3.0 does.

**Test.** `test_directory_with_a_partition_enters_a_quota_on_either_release`.
