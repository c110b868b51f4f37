# An original export passed the check for forgotten deliveries

**Found by** a model as tester.

**Symptom.** An import created a file with freed data, with status 0, in two cases: the location was released and forgotten while the export was still writing, or the line's `mtime_ns` was in the future.

**Cause.** The import took the input's mtime, which is that of its last line, as the time of its contents. It also took any `mtime_ns` as the time of a write.

**Fix.** `export` sets the mtime of a regular output file to the time of its start. The `mtime_ns` of an export's line does not count if it is later than the input.

**Rejected.** The file's birth time, which `>` keeps, so that a new export to the same name would be refused. A time in the lines, since equal trees must give equal lines.

**Cost.** The time in which a shard must not forget a delivery now includes the export's duration.

**Open.** A file that another program writes, as in `export | tee`, counts as a copy. In a pipe, a future `mtime_ns` counts once that time has passed.

**Tests.** `test_import_refuses_an_export_that_was_writing_during_the_release` and `test_import_refuses_an_export_line_with_a_future_mtime`.
