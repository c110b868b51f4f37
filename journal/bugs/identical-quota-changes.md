# Identical concurrent `set_quota` calls took quadratic time

Found by the second history tester, a model.

**Symptom.** 1,000 calls took 10 s, and of 1,500 many timed out.

**Cause.** Each success superseded the stamps of all others.

**Fix.** A change does not supersede an identical one, as for migrations.

**A wrong first version.** The record of a refused stamp then superseded nothing either. So a refusal was no longer final, and 1,500 such
records displaced those of the calls that still ran. It now has no content.

**Test.** `QuotaTest.IdenticalConcurrentChangesDoNotRestartEachOther`.

**Cost.** None. Different concurrent changes of one quota still restart each other, which keeps their order.
