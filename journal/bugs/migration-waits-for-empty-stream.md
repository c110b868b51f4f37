# A migration waited for its stream to drain

**Found by** the overload tester, a model. Under 8,000 updates/s of files with 1,024 locations, a small migration took 6 to 14 s instead of 1.1 s.

**Cause.** The source held the writes only when at most one chunk was unacknowledged, which steady writes rarely allow.

**Fix.** It also holds them when the remaining chunks take a fifth of the hold time, at the stream's mean rate. That can lengthen the hold by about 50 ms.

**Test.** `MigrationUnderUpdatesTest`.

## Writes that outrun the stream

Above eight chunks for each round trip, the backlog grew to its memory limit, and the copy started again, for ever.

**Fix.** `WriteThrottle` bounds the backlog, and after the copy lowers that bound by half of what is sent. Above it, the partition's writes wait in the leader's queue.

**A failed first version.** With only the throttle, 2,000 updates/s of a partition of 40 MB at a round trip of 10 ms failed 13,823 calls by their timeout. A
throttled stream now also has a window of 64 chunks, and none failed.

**Tests.** `EndsAlthoughUpdatesExceedTheRateOfTheStream`. `QueuedEffectsStayWithinTheSourcesBudget` expected the abort, and now expects that the budget is never exceeded.

**Cost.** Such writes get half of the stream's rate until the migration ends.
