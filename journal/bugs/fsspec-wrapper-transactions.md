# A failed transaction of a wrapping file system published its files

Found by a connector tester, a model.

**Symptom.** With `DirFileSystem`, and with the `blockcache` of fsspec 2022.11, a failed transaction replaced the file. With a current
fsspec, the transaction of a cache committed files that were still open.

**Cause.** A wrapper inherits a transaction of its own, of which the wrapped file system knows nothing. `blockcache` calls `_open`, and only
`open` joined a transaction.

**Fix.** `_open` joins the transaction. Importing `ridgeway.fsspec` patches the wrapper classes, so that one around Ridgeway uses Ridgeway's
transaction. `simplecache` keeps its own, since it lists uncommitted files; that one now refuses open files, and ends after a failed commit.

**Other options.** Finding the wrapper on the call stack and joining its transaction would bring back the losses of fsspec's class after a
fork or a failed commit.

**Test.** Both `test_transaction_of_a_wrapper_...`.

**Cost.** A patch of another package's classes. Files that a wrapper's transaction used to store at once now appear at its end.

**Bugs of the first version,** from a tester of the fix, a model. One wrapper's `start_transaction` discarded the files of another; it now raises
`EBUSY`. The local file of `filecache` joined the transaction only at its `close`, which therefore published after a rollback. It now joins at
`open`. After a failed block or a rollback, it also removes its cached copy, which `simplecache` had served or committed.

**Bugs of the second version,** from another tester of the fix, a model. `with wrapper.start_transaction():` raised `EBUSY` and left the
transaction open, because the block did not know its wrapper. A wrapper now returns a proxy that passes it on.
`test_block_of_a_wrapper_restarts_its_own_transaction` shows it. The others concern the [local files of caches](fsspec-cache-local-files.md).
