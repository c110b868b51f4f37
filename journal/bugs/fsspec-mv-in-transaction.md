# `mv` in a transaction published an empty directory

Found by the connector tester, a model.

**Symptom.** A program wrote into a staging directory and renamed it, all in one fsspec transaction. The destination stayed empty,
and the commit created the staging directory again.

**Cause.** A transaction defers files, but not `mv`.

**Fix.** `mv` refuses a source at or above an uncommitted file.

**Other options.** Changing the paths of the uncommitted files would show readers an incomplete directory, which the rename is
meant to prevent.

**Test.** `test_mv_refuses_a_source_with_uncommitted_files`.

**Cost.** None.
