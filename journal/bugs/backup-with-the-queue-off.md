# A backup with the queue off had files whose data the backlog then freed

The open part of [a removal with the queue off](removal-with-the-queue-off.md).

**Symptom.** A file got a location of the backlog after `garbage disable`. A backup and the file's removal followed. The backlog delivered the location, and a restore into a new cluster created the file with status 0.
In the backup's own cluster, `restore` refused any such backup after 32,768 deliveries, harmless or not.

**Cause.** A backup with the queue off is valid at any age, which assumes that none of its files has an entry.

**Fix.** The backup establishes that. If there is a backlog, and the queue is off or being disabled, it reads the backlog and searches its own cut. After a match it cancels those entries and takes a new cut.
The backup records its search, and `restore` then needs no forgotten delivery. See [the options](../design/removals-with-the-queue-off.md).

**Cost.** Such a backup holds the backlog in memory, at 17 to 40 bytes a location, and reads the namespace twice. It can change the queue. Above 28 million locations, or after any failure, it warns and omits the search, since a backup is better than none.

**Still open.** A file that no backup has loses its data as before. So can one of a backup with that warning, of a backup by 0.3.0 with the queue off, or of an earlier backup after `--skip-check`. In the last case `restore` can also still refuse a harmless backup: the shard has forgotten what it needs to know.

**Tests.** `test_backup_with_the_queue_off_keeps_the_data_of_its_files`, `test_backup_warns_of_a_file_whose_location_a_collector_has_read`, and the expected failure `test_restore_accepts_a_harmless_backup_after_a_disable_without_a_search`.
