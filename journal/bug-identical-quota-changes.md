# Identical concurrent `set_quota` calls took quadratic time

Found by the second history tester, a model.

**Symptom.** 1,000 calls took 10 s, and of 1,500 many timed out.

**Cause.** Each success superseded the stamps of all others.

**Fix.** A change does not supersede an identical one, as for migrations.

**Test.** `QuotaTest.IdenticalConcurrentChangesDoNotRestartEachOther`.

**Cost.** None. Different concurrent changes of one quota still restart each other, which keeps their order.
