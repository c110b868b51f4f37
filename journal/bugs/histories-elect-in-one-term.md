# Two histories of the controller elect leaders in one term

Found by a model, in the simulator, while it tested another fix.

**Symptom.** Both histories had a quorum of the controller, and the rolled-back node was a voter of both. In 10 of 40 seeds their lineages had a common term. Nodes then applied the other side's changes to their maps, and `status` crashed a node whose map named an unknown voter.

**Cause.** The rolled-back node adopted the witness's term from a recovery reply before either saw the conflict, and both sides counted up from there. A replica skipped terms only if the conflicting peer had exactly its own term.

**Fix.** It skips if the terms differ by at most 8, whenever no skip is pending. None of the 40 seeds has a common term now. A first attempt, which detected conflicts in the appends of an earlier leader, changed nothing.

**Test.** `CommonVoterTest`.
