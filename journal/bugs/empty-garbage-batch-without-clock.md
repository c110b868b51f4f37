# A leader without time bounds reported an empty garbage queue

**Found by** a tester of the clock fixes, a model, by reading. The simulator confirmed it.

**Symptom.** A shard with its majority on the only running host answered a probe with a count of 0, although a location was due. An empty batch
must mean that nothing is due.

**Cause.** Missing bounds of the time counted as the time 0.

**Fix.** The shard answers `unavailable` if it has no bounds, a delay and queued locations, and is not suspended.

**Test.** `LeaderWithoutTimeBoundsDoesNotReportAnEmptyQueue`.

**Cost.** A collector gets errors instead of empty batches until a second host answers.
