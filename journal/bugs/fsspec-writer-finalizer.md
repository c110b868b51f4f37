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
discards, with a warning: its finalizer raises the same `GeneratorExit`.

**pyarrow's finalizers.** A buffered or compressed stream closes its file from a C++ destructor, and `ParquetWriter` from `__del__`. We first
believed that nothing distinguishes the former from the program's own `close`. That is true of the Python stack: the caller's opcode is a call
in both cases, if a function's return frees the stream. But the native stack has Arrow's `CloseFromDestructor`. Both calls are now ignored. It
costs one `backtrace` for each `close` in a process that has imported pyarrow, and depends on that symbol, which
`test_unclosed_pyarrow_stream_keeps_the_file` checks with the current pyarrow.

**Three more cases,** from a second client tester, a model; the first two were bugs of the fix. `fsspec.open(...).open()` adds its
own compressor, so a deliberate `close` never reached the writer, which then discarded. The values of fsspec's codec registry now
hand the compressor to the writer. A block that handled its exception inside a generator was discarded, because an outer frame was
in a failed exit; the arguments of the file's own `__exit__` now decide. And a program's own wrapper, or `simplecache`, still
published after a failed block. A `close` from another `__exit__` now leaves the decision to the file's block, and an upload from
a failed `__exit__` of fsspec is refused. `gzip.open(fs.open(...))` still stores nothing: its `close` cannot be told from its
finalizer, and no error could reach the caller. Tests: `test_fsspec_wrapped_writers.py`.

A tester of that fix, a model, found more. The `__exit__` of any of the known libraries now decides by its own exception, which
covers `ParquetWriter` in a generator or an `AsyncExitStack`, and pandas over `simplecache`. The `close` that follows
`_dealloc_warn` is ignored only within the same instruction, since a proxy may never pass it on.

**An unclosed `io.TextIOWrapper` over a pyarrow stream.** The stream hides `_dealloc_warn`, and calls `close` like a program. The native
stack shows `PyObject_CallFinalizerFromDealloc` directly above Arrow's `Close`, but the cycle collector's functions are static, and
`gc.get_referrers` does not find unreachable objects. So a function in `gc.callbacks` records for each thread whether it collects. It is in
C++, because a Python callback can swallow a `KeyboardInterrupt`. A `close` below the program's own `__del__` still stores the file. The cost
is two calls for each collection. Test: `test_text_wrapper_of_a_pyarrow_stream_stores_only_if_the_program_closes_it`, of which 4 cases
failed before.

**Owners,** from a third connector tester, a model. Tests: `test_fsspec_writer_owners.py`, which failed before these changes.

- fsspec's `ZipFileSystem.close` never closes its file: 2022.11 leaves it open, so nothing was stored, and later versions close it in `__del__`,
  even after a failed block. We had judged the former as intended; two testers disagreed. The `flush` that ends that `close` now stores the
  archive, and a member's failed `fsspec.open` block fails it.
- In a reference cycle, the writer's finalizer ran before that of an owner that closes it, so `close` succeeded and stored nothing. The
  discard now waits for the end of the collection. At the exit, a holder in its own cycle was never finalized, and one in the extension module
  ran after `os` was cleared, which leaked the object. A module that is added last to `sys.modules` is cleared first.
- A failed block went unnoticed below `AsyncExitStack`, and below the text wrapper of `simplecache`.
- `finally: wrapper.close()` stores the file, as `except: file.close()` does. That is the program's own call, and it returns success, so
  discarding would lose confirmed data.

A tester of these fixes, a model, found two bugs in them. The finalizer of an unclosed `ZipFileSystem` stored a partial archive; only that of a chained
URL stores one now. And a `close` from `weakref.finalize` was taken for that of a wrapper's finalizer.
