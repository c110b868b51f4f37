# The example collector retried without a delay

Found by a second client tester, a model.

**Symptom.** After a restore into a new cluster, it logged up to 11 MB/s.

**Cause.** Its garbage calls then fail at once, and the loop relied on their timeout.

**Fix.** It waits a second before each retry.

**Test.** `test_collector_example_waits_before_each_retry`.

**Cost.** None.
