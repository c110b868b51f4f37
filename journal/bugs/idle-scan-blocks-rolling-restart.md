# An idle scan that could not spool blocked a rolling restart

- **Found by** a model as tester, on real processes.
- **How it showed.** With `find | less` of release 0.3.0, or with an unusable `$TMPDIR`, `status --wait` timed out after the second restart. A read-only credential sufficed.
- **Cause.** Keep-alive requests counted as running, without a limit.
- **Fix.** A scan on one replica counts for 20 s after another replica has become ready, in which the command begins to spool. Later it counts only while some scan that is older than 5 s has read in the last 10 s.
  Progress on the same replica would not do: the command may be reading another shard, where its cut has another id. A fixed limit would fail large scans.
- **Cost.** The next restart fails such an idle scan. Other long scans prolong the wait for it, and so does a client that keeps reading.
- **Test.** `test_idle_scan_that_cannot_spool_delays_a_rolling_restart_for_a_limited_time`.
