# A restored copy reused a forgotten term

**Found by** the core tester, a model.

**Symptom.** A node returned from a file copy of the time when it was alone, and took 5 creates before it met its two peers. Clients then missed 5 of 20 files that all
three had stored, and `status` had no warning. 3 of 3 runs. In the controller's log, the same mix aborted the node at each start.

**Cause.** The copy elected itself in the same term as its original had after the backup, so its different entries passed the log-matching check. Only a trusted disk skipped terms.

**Fix.** A voter that ends its recovery without a leader, either alone or beside another copy, stores a term that is derived from the wall time. In the tester's case the
restored node now diverges, `status` reports it, and the other two keep serving their history.

**Still open.** Block-level rollbacks of all voters skip no term (bug-former-voters-resume.md). A skip at each restart was not tried: the higher term would let
such a group depose the current leader, even if it has taken no write.

**Test.** `CopiesThatResumeSkipTheForgottenTerms`.

**Cost.** Such a copy diverges even if it took no write.
