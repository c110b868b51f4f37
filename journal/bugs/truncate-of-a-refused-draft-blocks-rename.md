# A truncate to the published size made a rename on a mount fail

**Found by** a model as tester, in unreleased code.

**Symptom.** After a refused `close` with a reader open, `truncate` by path to the published size succeeded. `rename` then failed with `EDQUOT` until a descriptor was closed.

**Cause.** The discard of the orphaned draft set `rename_error`, although no open descriptor had lost changes. Only a publication or the removal of a handle cleared it, and this `truncate` needs neither.

**Fix.** That discard applies the same rule as the removal of a handle: the error stays only while a writer has one.

**Test.** `test_refused_changes_that_only_a_reader_keeps_stop_no_later_call[rollback]`.
