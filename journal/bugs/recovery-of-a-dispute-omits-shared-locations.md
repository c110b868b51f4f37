# The recovery of a disputed shard names no shared location if the queue was never enabled

Found by a model as tester.

**Symptom.** A file had a version from each history, one at its path and one in `/lost+found-ID`. The report named neither. The delete of the second returned the location of the first, which its caller would free.

**Cause.** A recovery skips the search for shared locations if the garbage queue was never enabled, because files may then share them.

**Fix.** A recovery that follows a dispute always searches, names the files as `shared_location`, and warns not to free what their delete returns. Other recoveries are unchanged.

**Cost.** That recovery reads all files. It also names files that share a location on purpose.

**Test.** `RollbackReportTest.RecoveryNamesTwoVersionsOfAFileThatShareALocation`.
