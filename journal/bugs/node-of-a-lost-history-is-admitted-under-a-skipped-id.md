# A node of a lost history was admitted under a skipped id

Found by a model as tester of the [fix that skips foreign ids](fork-supersedes-the-boot-of-an-intact-node.md), which caused it.

**Symptom.** The node started after the witness was emptied. It became a member with the other history's map, and the moves to it never ended. The rest of the procedure then cost intact shards their majority.

**Cause.** The controller took each gap in the ids for an [erased record](failed-joins-accumulate.md), unless the report named a conflict. A node's first report names none.

**Fix.** A record is restored only beside the cause of its erasure: a later record with the same address that has not reported.

**Test.** `LateNodeOfTheLostHistoryIsNotAdmittedUnderASkippedId`.
