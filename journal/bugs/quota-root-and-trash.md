# A full quota on the root admitted a restore

Found by the lifecycle tester, a model.

**Symptom.** A restore left 111 entries with a limit of 10.

**Cause.** A trash path starts with `/`, so the restore counted as a rename within the quota.

**Fix.** The trash is outside every quota. A flag in the batch, or a field of the intent, keeps the old result for older log
entries.

**Test.** `QuotaTest.FullQuotaOfTheRootRefusesARestore`.

**Cost.** None.
