# A failed tarfile block replaced a good file

**Found by** a model as tester, and first [judged to be no bug](fsspec-unclosed-writers.md), because the former file went to the trash.

**Cause.** After an exception, `TarFile.__exit__` makes no call on a `fileobj` that it was given. The finalizer of `file_system.open(path, "wb")` then saw an ordinary unclosed writer.

**Fix.** The package wraps `TarFile.__exit__`, and marks the writer. A marked writer that nobody closes is stored as `PATH.unclosed-ID` if the path has contents. Nothing is discarded.
Looking for the archive's end marker needs no wrapper, but would also divert the readable archive of a program that merely never closes its `TarFile`.

**Test.** `test_failed_tarfile_block_replaces_no_file`. [What remains open](../design/unfinished-fsspec-writers.md).
