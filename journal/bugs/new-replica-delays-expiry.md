# A new replica as leader delayed the expiry of the trash

**Found by** `RandomExpiryTest`. It had failed once with seed 4, whose output is lost. Of 82 seeds on a later commit, seed 79 failed.

**How it showed.** Seven minutes after all clocks had passed their time, one shard still had all its trees. Breakpoints showed that a replica had been created in that time, and had become the leader.

**Cause.** Each replica sampled the issue time from its own creation, and needs samples of five minutes to advance the watermark. Nothing expired early. Whether seed 4 had the same cause is unknown.

**Fix.** A new replica copies the samples of the oldest one on its node. A restarted node, or one without another replica, still needs five minutes.

**Test.** `TrashTest.NewReplicaAsLeaderDoesNotDelayTheExpiry`.
