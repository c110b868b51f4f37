# An `mtime_ns` under 2 s after the export counted as the time of a write

**Found by** a model as tester.

**Symptom.** A file's `mtime_ns` was 1.9 s after its export. The file was released before that time, and the shard forgot the delivery. A copy of the export then created the file with its freed location, with status 0.

**Cause.** The export marked an `mtime_ns` as future only beyond `kMaxClockSkew`. The import compared an unmarked one with the forgotten release time without that margin.

**Fix.** The export gives an `mtime_ns` within the margin its own mark, `kNearFutureMtimeMark`, and the import adds the margin for those lines only. The file was released after the export's start, which is at most `kMaxClockSkew` before its `mtime_ns`.

**Rejected.** A node's clock may be `kMaxClockSkew` ahead of the issue time, so an export without the margin would mark files that were just written, and their import from a pipe would be refused. The margin on every line would refuse each file that was written within 2 s after a forgotten release.

**Cost.** The line of a file that a clock which is ahead has just dated has two more spaces, and counts as 2 s older.

**Tests.** `test_import_refuses_a_copied_line_whose_mtime_was_in_the_near_future` and `ForgottenDeliveriesTest`.
