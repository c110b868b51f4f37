# A recovered shard had old garbage settings and sequences, and queued live locations

**Found by** the membership tester, a model.

**Symptoms.** A location was delivered 3 s after its delete with a delay of a day, or never queued after `--allow-empty`. In another case a
collector got the location of a file that had been restored and had migrated while the survivor was down.

**Causes.** Each shard has its own copy of the settings, and nothing sent them again. The guard compared the queues only with the files of
recovered shards, but the lost log had the cancellation for a file that now was elsewhere. An uncommitted delete at the end of a deposed leader's
log has the same effect.

**Fix.** The first repair gives each offline shard the newest settings, and the suspensions of the online shards. The recovery skips 2^32
sequences, so that a receipt from the lost log acknowledges nothing new. The locations of all files are removed from all queues. If a recovered file
shares a location with another file, deleting either would free live data, so the delivery stays suspended until the operator has removed one and
has run the command again.

If every shard is recovered, no copy of a late change of the settings may be left. The command then warns.

**Tests.** `RecoveryLastCopyTest.GarbageQueueGetsTheSettingsAndSkipsLostSequences`, and
`test_locations_of_restored_files_on_other_shards_are_not_delivered`.

**Cost.** With the queue on, the command reads the whole namespace twice, after the shards are online.
