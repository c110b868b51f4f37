# A restored copy reused a forgotten term

**Found by** the core tester, a model.

**Symptom.** A node returned from a file copy of the time when it was alone, and took 5 creates before it met its two peers. Clients then missed 5 of 20 files that all
three had stored, and `status` had no warning. 3 of 3 runs. In the controller's log, the same mix aborted the node at each start.

**Cause.** The copy elected itself in the same term as its original had after the backup, so its different entries passed the log-matching check. Only a trusted disk skipped terms.

**Fix.** A voter that ends its recovery without a leader, either alone or beside another copy, stores a term that is derived from the wall time. In the tester's case the
restored node now diverges, `status` reports it, and the other two keep serving their history.

**A regression,** found by a tester of the fix, a model. If the current voters started one by one, the copy's high term made them diverge, and clients read the
old data. There were three paths, and each showed only after the previous one was closed:

1. The copy answered a pre-vote with a removal, whose position was its commit position. A removal now also has the position of its membership.
2. After it had met its witness, the copy recovered alone again, and added the witness as a learner. It now diverges itself.
3. Of three copies on one host, only one heard from the witness, and the others resumed. Asking the witness only beside another old disk passed
   40 simulated seeds, but failed 8 of 15 runs of real nodes. Every such recovery now asks the witness, and waits up to a second: 12 of 12 passed.

`ResumedCopyRemovesNoCurrentVoter` and `ResumedCopiesOfOneHostYieldToTheirWitness` fail without these changes. No test shows the need for the wait.

A further tester, a model, found that this also diverged current voters, if their witness had itself diverged or had been replaced after the fork. Such a witness
no longer counts (`ReplacedWitnessDivergesNoVoter`).

**Still open.** That tester also showed that the current voters still diverge if the first witness has no replica of the group, or if the copy has
compacted its log. `KnownIssueCopiesResumeDuringAPartition` shows only the resumption that precedes both.
Block-level rollbacks of all voters skip no term ([former-voters-resume.md](former-voters-resume.md)). A skip at each restart was not tried: the higher term would let
such a group depose the current leader, even if it has taken no write.

**Test.** `CopiesThatResumeSkipTheForgottenTerms`.

**Cost.** Such a copy diverges even if it took no write. Copies that have served alone for a long time stop when one witness returns, until the operator chooses a history.
