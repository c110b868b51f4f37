# A failed commit of simplecache discarded the writes of other threads

**Found by** a tester of the Python fixes, a model: over 100 confirmed files in each run. It was a regression of 565e84c.

**Cause.** The commit opened a transaction on the wrapped instance for its uploads, and threads without a transaction joined it.

**Fix.** No other thread or task joins that transaction.

**Test.** `test_failed_simplecache_commit_keeps_the_write_of_another_thread`.
