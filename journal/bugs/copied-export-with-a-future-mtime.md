# The copy of an export trusted an `mtime_ns` that had been in the future

An open case of [an earlier fix](export-date-covers-other-lines.md), found by a model as tester.

**Symptom.** Once that time had passed, the import took it for a write after the forgotten releases, and created a file with freed data.

**Cause.** Only the export knows that the time was in the future, and a copy lacks the export's date.

**Fix.** The export marks such a line with one space before its closing white space. The limit is 2 s after the cluster's time, or after its own if the node reports none.

**Cost.** One route query for an export to a pipe. Two exports of one tree differ in that space if a file's time passes between them.

**Still open.** An export of 0.3.0 has no mark, and neither has one from a host whose clock is ahead of that time. The cluster's issue time alone can be behind after a restart of all nodes, and would then mark recent files.

**Test.** `test_import_refuses_a_copied_line_whose_mtime_was_in_the_future`.
