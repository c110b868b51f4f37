# Queued locations escape quotas (open)

Found by the history tester, a model. With a garbage delay of a day, a client with a quota of 10 entries replaced its files' locations in a loop.
After 35 s the queue had filled nodes of 256 MiB. Another team's trash was purged, and all creates failed with `no_space`.

A quota counts live entries and their sizes. The queue is one sequence for each shard, and does not record the directory of a location. A loop of
creates and deletes does the same, and one of creates and removals displaces the others' trash without any queue.

No fix was coded. Charging the queue to the present limits would break two promises: that the usage equals the entries below the directory, and that a
delete makes room at once. A fix needs a third kind of limit, and an owner in each record of the queue that survives renames and migrations. That is a new feature.
The manual no longer says that a quota prevents this.

`QuotaLimitsTheQueuedLocations` in `tests/simulation/scenarios/trash_memory_test.cc` is expected to fail.
