# A writer that the program never used replaced a file with an empty one

**Found by** a model as tester, in three ways: `fsspec.open_files` failed at its last file; a `KeyboardInterrupt` came during `open` or at an edge of the block (10 of 3,700 interrupts); and the first `add` of a tarfile in the mode `w|` failed. The trash had the former files.

**Cause.** A writer is pending from its constructor on, and its finalizer stored it. `OpenFiles.__enter__` does not exit the members that it has entered. `TextWriter.__exit__` skipped the writer if its `flush` raised. A failed tarfile block did not find the writer below its stream.

**Fix.** A failed `OpenFiles.__enter__` discards its writers, and so does a failed `flush` at the end of a text block. A failed tarfile block also marks the writer of a stream.

**Still open.** An interrupt between `open` and the block, or a library that fails before its first write, empties the file, as on a local disk. The former file is in the trash.

| Option | Result |
| --- | --- |
| An unclosed writer that never got a `write` replaces no contents | Undone. A second model as tester wrote an empty result with pandas, pyarrow and `writelines`: the program succeeded, and the former rows stayed. At the finalizer that looks like a failure |
| Discard each writer that is finalized inside its block | It loses the bytes of an `ExitStack` that nobody closes |

**Tests.** `test_fsspec_unclosed_writers.py`, with the expected failure `test_interrupt_before_the_block_keeps_the_file`.
