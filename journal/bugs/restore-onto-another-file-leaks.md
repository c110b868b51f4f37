# A restore leaked the objects of a file whose path was taken

**Found by** the random combinations: a collector got an empty batch although an object was due.

**Cause.** A create that failed with `exists` counted as done, so that a second attempt would protect the files of the first. If an unrelated file took the path during the restore, the locations of the
backup's file left the queue although no file had them.

**Fix.** Only a successful create counts. After any `exists`, a cut decides which other queued locations have a file.

**Rejected.** Comparing the existing file with the record: it can be renamed before the lookup, or have kept only some locations.

**Test.** `CombinationRegressionTest.RestoreOntoAnotherFileLeaksNoObject`. Its first version passed without the fix: it took the path before the restore, which then sends no create.

**Cost.** One more walk of the namespace, for a restore that meets an existing path while its locations are queued.
