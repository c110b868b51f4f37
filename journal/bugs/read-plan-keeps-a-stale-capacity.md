# A read plan kept a stale estimate of the capacity

Found by CI: `PausesShrinkUntilTheBacklogStopsGrowing` failed after unrelated changes had shifted its seed.

**Symptom.** The unverified garbage grew although the scans had no pauses, in 7 of 12 seeds. A cut took up to 130 ms instead of 12, and the next verification waits ten times that long.

**Cause.** The leader was saturated despite its read plan. It had estimated its capacity as 5,200 frames/s just after its frames had become more costly; the true one was 2,100.
A replica of a shard with a plan never lowered that estimate, since batches of relays would make it too low. But this plan had no relay, and the estimate made the leader keep 2,000 reads/s.

**Fix.** A saturated node whose plans have no relay measures its capacity anew. 0 of 12 seeds fail. With relays, the estimate still cannot fall.

**Test.** `PausesShrinkUntilTheBacklogStopsGrowing`.
