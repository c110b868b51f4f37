# A recovery from a replaced replica brought back files without their data

**Found by** the core tester, a model, from an observation of the membership tester.

**Symptoms.** A down node was replaced, and a file was deleted and collected. All three current replicas were lost, and the old node started. The
recovery made the file live again, and said nothing of its data.

**Cause.** The delivery of garbage waits only for the present voters, but any node's replica could be the survivor.

**Fix.** If the queue was ever configured, the command refuses a survivor that is no voter, unless it gets `--accept-freed-data`, as `restore` does for
an old backup. It then warns. It cannot name the files, because only the lost replicas recorded what was freed. Ignoring such a replica was
rejected, since it is the last copy of all other files.

The tester's script expects the command to succeed without the file. No fix can do that and keep the other files, so the script now stops at the refusal.

**Test.** `RecoveryLastCopyTest.FormerVoterIsRefusedWhileGarbageIsCollected`.

**Cost.** One more flag in that case.
