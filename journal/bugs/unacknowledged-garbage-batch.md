# One unacknowledged batch stopped a shard's garbage delivery

Found by the lifecycle tester, a model: after a backlog of 16,384 locations, only that batch was ever delivered again.

**Cause.** A probe skips its log entry while a full page is deliverable, and measured that by the span of sequences from the oldest remaining
location. A second cause was not in the report: the repeated batch was filled up with new locations, which a collector that cannot free one of the
old ones then never acknowledged either.

**Fix.** The leader remembers the end of what it has delivered. Only locations beyond it count as a full page, and no page spans it.

**Test.** `UnacknowledgedBatchHoldsBackOnlyItself` in `tests/simulation/scenarios/garbage_test.cc`.

**Cost.** A repeated batch may be short.
