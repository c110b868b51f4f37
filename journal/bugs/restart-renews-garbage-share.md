# Each restart gave a team a new share of the garbage queue

**Found by** a model that read the code. The manual stated the cause.

**How it showed.** A team was refused when its queued locations took two thirds of the free memory. After each restart it took two thirds of the remainder, until other teams got `no_space`.

**Cause.** The counts of each partition and quota were in no snapshot.

**Fix.** From feature version 7 on, snapshots have them, outside the digest.

**Test.** `QuotaGarbageTest.RestartsGiveNoNewShareOfQueuedLocations`.
