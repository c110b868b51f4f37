# quota ls called a stale usage exact

Found by a tester of the quota fixes, a model.

**Symptom.** It reported 1 entry with `is_exact` after 400 more creates were acknowledged.

**Cause.** It returned the last poll's sum.

**Fix.** It marks that sum as an estimate.

**Test.** `test_listing_does_not_call_the_last_poll_exact`.

**Cost.** An exact usage of a quota that spans partitions needs `quota get`.

**A deposed leader did so too.** A lead of the core tester, a model, reproduced in the simulator: after a pause, the old leader listed 0 entries as exact, although a
create had been acknowledged. The listing was the last quota call without a read barrier (`QuotaTest.DeposedLeaderListsNoObsoleteUsage`).
