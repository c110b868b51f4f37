# The output of a failed `export` looked complete

**Found by** the caveats tester, a model. `import` exited with 0 after 5,339 of 200,000 files.

**Cause.** A failed export ended at the end of a line, like a complete one.

**Fix.** It now ends with a line of the type `incomplete`, which earlier versions of `import` refuse too. For a killed export, each write
ends inside an object and is small enough to be atomic in a pipe. A header and a trailer, as the tester proposed, would have changed the
output of every export.

**Before the first entry.** An export into an empty regular file writes the opening brace at its start, and truncates the file if there is no
entry (`test_export_to_file.py`). The rest cannot be fixed. A pipe cannot take a byte back, and a process that is killed before it runs writes
none. Both outputs are empty, as is the successful export of an empty directory, which must stay so and which `import` must accept.
`test_known_issues_export.py` shows it.

A missing root prints nothing, as before. At first that included a root that vanished before the first entry, as a tester of the fixes, a model, found.

**Tests.** `export_writer_test.cc` and `test_import_refuses_a_failed_or_killed_export`.

**Cost.** One system call for each 4 KiB of output.
