# An overloaded shard raised the lookup p99 of another (open)

**Found by** the [independent check](independent-check.md#an-attempt-to-run-it-in-ci), in one of two runs of 7b1cf93 on a busy host.

**Symptom.** The p99 rose from 0.6 to 1.6 ms in all three windows, which misses P5. The control's rose from 78 to 107 µs.

**Cause.** Not traced. The control runs on the client's core, so it misses a host that delays only the nodes.

**Failed attempt.** A second control ran on the cores of the observed leader and a follower. In one window on a loaded host, the lookups had a p99 of
4,159 µs, the first control 74 µs, and the second 3,817 µs. But a leader that the fault keeps busy delays that control too, so it
[excused real misses](review-of-loosened-tests.md#changes-since-7b1cf93).

**Test.** Only `tests/independent/run`, in some runs. There is no expected failure, because the simulator does not show it: in
`OverloadAtMostDoublesTheLookupP99OfOtherShards`, the p99 rises by 15%.
