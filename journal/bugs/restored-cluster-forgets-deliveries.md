# A restored cluster imported locations that the former one had freed

**Found by** a model as tester.

**Symptom.** An unchanged export, which its own cluster refused, was imported with status 0 into a cluster that a later backup had been restored to. The files had no data.

**Cause.** The new shards had delivered nothing, and so reported nothing as forgotten.

**Fix.** If the backup's cluster has ever queued a location, the restore stores the backup's time in the settings, as `inherited_release_time_us`. An import treats all earlier releases as forgotten, with the queue off too. A later backup passes the time on.
A restore refuses a backup that is older than the delay, so no later release had been delivered by then.

**Cost.** The restored cluster refuses new files from an input that is older than the backup, also if it is younger than the delay. A cluster that an earlier release has restored has no such time.

**Test.** `test_import_refuses_a_location_that_the_former_cluster_has_freed`.
