# A migration waited for its stream to drain

**Found by** the overload tester, a model. Under 8,000 updates/s of files with 1,024 locations, a small migration took 6 to 14 s instead of 1.1 s.

**Cause.** The source held the writes only when at most one chunk was unacknowledged, which steady writes rarely allow.

**Fix.** It also holds them when the remaining chunks take a fifth of the hold time, at the stream's mean rate. That can lengthen the hold by about 50 ms.

**Test.** `MigrationUnderUpdatesTest`.

**Not fixed.** Nothing slows writes that exceed the stream's rate of eight chunks for each round trip (`KnownMigrationIssueTest`). With 3,000 clients on an overloaded shard, a write still
waits for its send interval for over 500 ms (`KnownOverloadedMigrationIssueTest`); [the earlier attempts](write-deadline.md) stand, and no new one was made.
