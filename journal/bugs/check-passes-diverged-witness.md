# `admin check` passed a replica that `status` reported as diverged

Found by the second operations tester, a model.

**Symptom.** It waited 10 s, listed the replica as unchecked, and exited with 0.

**Cause.** A witness of a rollback applies nothing more, so it had no result of the cut to compare.

**Fix.** Such a replica answers each request for a cut with `corruption`.

**Test.** `test_witness_of_a_rollback_keeps_its_log_and_is_reported`.

**Cost.** None.

A tester of the fix, a model, found that the controller, which has no cut, still passed. The check now takes its diverged replicas from the
status (`test_check_fails_for_a_diverged_replica_of_the_controller`).
