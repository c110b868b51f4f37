# `restore` gave a location two owners

**Found by** the backup tester, a model.

**How it showed.** A backup that had a copy of a directory was restored with the queue on, and deleting the copy freed the originals. In a
new cluster, a trial `restore --path`, `rm -r` and a whole restore left a trashed copy, whose purge freed all live data.

**Cause.** The backup was compared only with the namespace, never with itself. Whether to compare was decided before the same command
enabled the queue. The warning for a queue that is off skipped every tree of the target's trash, not only those of the backup.

**Fix.** The sorted locations are checked for two owners. The settings that the restore will apply count. The warning skips only the trees
that the backup has.

**Wrong guess.** At first nothing could override the check, and a stored backup of the test suite no longer opened whole: its cluster had run
the queue over shared locations. Restoring that state adds no risk, so `--accept-freed-data` accepts it, with a warning.

**Tests.** `test_backup_with_two_owners_needs_a_queue_that_is_off` and `test_whole_restore_notices_a_trashed_copy`.

**Cost.** A whole restore of a backup whose queue is on needs 24 bytes of memory for each location, and 9 for each file. A backup that breaks
the rules of ownership needs `garbage disable` first.
