# With the queue disabled, a recovery did not name files that share a location

**Found by** the tools tester, a model. The operator enabled the queue and repeated a lost delete, which freed the data of a restored copy.

**Cause.** Files may share locations while the queue is off, so the command discarded what it had found.

**Fix.** Its report names each such file, and the exit status stays 0. The first text advised only a delete; a tester of the fix, a model, showed
that a tree must be purged too.

**Test.** `test_recovery_names_the_files_that_share_a_location_while_the_queue_is_off`.
