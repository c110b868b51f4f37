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

**Overlapping transactions.** A second client tester, a model, lost files although their transaction had ended normally. A pool's
threads joined the oldest transaction, two asyncio tasks counted as nested blocks, and a `with` block dropped the files of
`start_transaction`. A commit also published a file that another thread had half written. Tasks now own transactions as threads
do, a write that could belong to two is refused, and `end_transaction` raises if its files were dropped. A writer that is still in
use leaves the transaction at its commit, and fails at its rollback. Nesting the `with` block inside `start_transaction` was
rejected: after one transaction that is never ended, no later block would commit. Tests: `test_fsspec_wrapped_writers.py`.
The tester's script now stops at that refusal, which its report names as a safe result.
A reviewer, a model, showed that tasks still shared one stack of blocks if their event loop ran inside a transaction. Each now has its own, and
hands its files to the outer one.

A tester of that fix, a model, found two bugs in it. Writes joined the transaction of a task that had ended, for ever. And one
task's rollback ended another's `with` block silently. Only a running owner's transaction is joined now, a block ends only itself,
and a rollback from elsewhere makes the owner's `end_transaction` raise. A pool's write during a failing inner block is still
discarded with it, as intended: pyarrow writes that way.
That made writes bypass the open block of an asynchronous generator whose first task had ended, as a further tester, a model, found. An open block
is always joined now. A task's block is independent of a `start_transaction` outside its event loop, which may never be ended.
