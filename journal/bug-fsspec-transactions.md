# Writes vanished in a transaction that never ended

Found by the connector tester, a model.

**Symptom.** With fsspec 2022.11, every write after a failed commit succeeded and stored nothing. With any version, so did the
writes of a pool that forked during a transaction.

**Cause.** The file system inherited fsspec's transaction, whose flag survives a failed commit and a fork. Reading it showed a
third case: a nested block drops the outer one's files.

**Fix.** The file system has its own transaction class. A writer that is never committed warns.

**Test.** `test_failed_commit_ends_the_transaction` and the two tests after it.

**Cost.** None.

**A wrong first version.** It had one list of files and a depth. A tester of the fix, a model, showed that a new transaction then committed
the files of one that was never ended, and that two threads' transactions became one. Each thread now has its own.
