# A node deleted the temporary files of other programs

**Found by** the storage tester, a model: `notes.tmp` in the data directory was gone after a start.

**Cause.** The clean-up tested only the suffix. The test for a node's files also accepted any `log.*`, `log-*` and `snapshot-*`.

**Fix.** Both accept only the exact names that a node writes.

**Test.** `QuarantineTest.FilesOfOtherProgramsAreIgnored`. **Cost.** None.
