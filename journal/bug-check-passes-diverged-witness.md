# `admin check` passed a replica that `status` reported as diverged

Found by the second operations tester, a model.

**Symptom.** It waited 10 s, listed the replica as unchecked, and exited with 0.

**Cause.** A witness of a rollback applies nothing more, so it had no result of the cut to compare.

**Fix.** Such a replica answers each request for a cut with `corruption`.

**Test.** `test_witness_of_a_rollback_keeps_its_log_and_is_reported`.

**Cost.** None.
