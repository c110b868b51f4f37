# An fsspec writer published from its finalizer

Found by the client tester, a model.

**Symptom.** A compressed write returned normally and stored nothing when the create failed. A failed `open`, or an exception
inside `fsspec.open`, replaced a good file with an empty or partial one.

**Cause.** Any `close` published. Compressors do not close the file that they wrap, so `close` ran from `__del__`, which drops
exceptions. fsspec's `OpenFile.__exit__` calls `close` whatever ended the block.

**Fix.** The writer owns its compressor. Its finalizer discards and warns. A `close` that runs below the `__exit__` of a failed
`with` block discards, and raises the block's exception. After an error, every `close` raises it again.

**Other options.** Comparing `sys.exc_info()` at open and at close is simpler, but would discard a file that an `except` clause
closes on purpose. Discarding when a foreign `TextIOWrapper` is finalized would break programs that drop such a wrapper inside the
file's `with` block, so that `close` is ignored instead.

**Test.** `test_fsspec_writers.py`.

**Cost.** A program that never closes its file no longer writes it. The detection of a failed block reads the current opcode of
the stack's frames.

**A wrong first version.** It discarded at any `close` below a failed block. A tester of the fix, a model, showed that a program's own
context manager then lost its log. Only a `close` from a wrapper in C, or from one of a few packages, now counts. A closed generator
discards, with a warning: its finalizer raises the same `GeneratorExit`. A pyarrow stream's finalizer still publishes, since nothing
distinguishes its call of `close`.
