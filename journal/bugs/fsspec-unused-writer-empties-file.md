# A writer that the program never used replaced a file with an empty one

**Found by** a model as tester, in three ways: `fsspec.open_files` failed at its last file; a `KeyboardInterrupt` came during `open` or at an edge of the block (10 of 3,700 interrupts); and the first `add` of a tarfile in the mode `w|` failed. The trash had the former files.

**Cause.** A writer is pending from its constructor on, and its finalizer stored it. `OpenFiles.__enter__` does not exit the members that it has entered. `TextWriter.__exit__` skipped the writer if its `flush` raised.

**Fix.** An unclosed writer that never got a `write` replaces no contents. It still creates a missing file, and `write("")` still empties one. A failed `OpenFiles.__enter__` discards its writers, so it creates no file either, and so does a failed `flush` at the end of a text block.

Discarding each writer that is finalized inside its block would also cover `open_files`, but loses the bytes of an `ExitStack` that nobody closes.

**Cost.** The statement `file_system.open(path, "w")` alone no longer empties a file, and warns. At the finalizer it looks like the three failures.

**Tests.** `test_fsspec_unclosed_writers.py`.
