# The `restore` of 0.3.0 failed for a backup of feature version 7

A regression, found by a model as tester.

**Symptom.** Its restore into a cluster of 0.3.0 ended with "no leader of shard 1 answered".

**Cause.** The garbage settings had three new fields. The old command copies the settings from the backup to the nodes, which refuse an unknown field.

**Fix.** Neither a status nor a backup has a new field inside the settings. The status reports `unsearched_version` beside them. An old command therefore no longer copies it, and `tracked_version`, which detected such a copy, is gone.
The inherited release time has moved to the queue's header.

**Cost.** A backup that 0.3.0 takes of a restored cluster lacks the inherited time, so its restore uses the backup's own.

**Test.** `test_previous_release_restores_a_backup_of_a_current_cluster`.
