# A timed-out `garbage enable` configured a shard that was added later

**Found by** the history tester, a model.

**Symptoms.** `garbage enable` timed out in a partition, `enable --delay 86400` succeeded, and a shard was added. TCP then delivered the first request.
The new shard kept the delay of 0, and delivered a location 1 s after its delete.

**Cause.** Both commands had read the same version. The old shards ignored the late one, but the new shard had no settings, and then ignored those of
its first migration.

**Fix.** The request names the number of shards that its command has seen, and a node that knows of more refuses it. A command that still runs
counts again. Every later command covers all shards that the late request can reach. Raising the version twice for each change was rejected,
because `restore` counts the changes by it.

**Test.** `GarbageScenarioTest.SettingsFromBeforeAShardWasAddedAreRefused`. **Cost.** None.
