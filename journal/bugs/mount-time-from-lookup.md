# `close` moved a time that `fstat` had taken from a lookup

**Found by.** A model as tester. It was a regression after 0.3.0, in no release.

**Symptom.** If any process ran `stat` between a `write` and the writer's `fstat`, the `close` changed the reported time of 20 of 20 files.

**Cause.** The kernel answered `fstat` from the lookup's reply, and only `GETATTR` marked the time as reported.

**Fix.** A lookup marks it too.

**Test.** `test_close_keeps_the_time_that_fstat_took_from_a_lookup`.
