# An import missed the deliveries that a shard forgot while it ran

**Found by** a model as tester.

**Symptom.** A file of the input was deleted and freed during an import, and its shard then freed 32,768 other locations. The import created the file and exited with 0. That took a write grant, or the end of an administrator's suspension by `garbage resume`.

**Cause.** Only the first check asked whether a shard had forgotten a delivery. The check after a lapse and the final check read only the remembered ones.

**Fix.** Both compare the number of entries that have left each queue since the last check with what a shard remembers, and fail beyond that.
Alone, that would fail each long import with a write grant on a busy cluster with a short delay. So after half a delay that import reads the new entries while it writes, every 200 ms, in at most half of one thread's time. It fails only if an entry was queued, delivered and forgotten between two reads.

A first version read them as it parsed lines. The parser ends 2 s before the writes, so 1.5 million lines failed beside 18,000 deliveries a second. The reads now follow the writes, and that import succeeds.

**Cost.** Those reads, and the failure of a harmless import that was paused, or whose last writes took long enough for such a gap.

**Test.** `test_import_fails_if_a_delivery_is_forgotten_while_it_runs`.
