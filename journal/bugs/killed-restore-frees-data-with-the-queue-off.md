# The files of a killed restore lost their data after a removal with the queue off

**Found by** a model as tester, in unreleased code.

**Symptom.** A restore was killed and repeated with `--merge`. A backup, `garbage disable` and `rm -r --permanent` followed. The backlog then delivered the locations of the first attempt's files, and a restore of the
new backup created 6,144 files with freed data, with status 0.

**Cause.** Since 216846b3, no command searched for queued locations of existing files at feature version 7, because the verification drops them. But it does so only after the delay, and only if the file still exists.
A removal with the queue off adds no newer entry, so the stale one is delivered. The check of a backup assumes that no file of the backup had an entry.

**Fix.** That commit is reverted, with its changes of tests. The simulator's rule that no object has two owners while a new cluster delivers garbage is back too.

**Rejected.** To restore only the cancellation, and still accept second owners. If `garbage enable`, `garbage resume`, a whole restore or a mirror lets the delivery run with two owners, the removal or purge of one
leaves the same stale entry for the other.

**Cost.** As in 0.3.0, those commands read the whole namespace and backlog, and a duplicate makes `garbage enable` refuse or keeps the delivery suspended.

**Open.** A stale entry still arises if a program gives a location a second owner and deletes one. An `import --update` without the admin role left one too, until [that change was undone](import-leaks-moved-location.md).
`garbage disable` now [cancels the locations of existing files](removal-with-the-queue-off.md).

**Test.** `test_removal_with_the_queue_off_frees_no_file_of_a_killed_restore`.
