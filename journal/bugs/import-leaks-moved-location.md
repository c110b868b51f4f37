# An import without the admin role leaked a moved location

Found by a model as tester in the first version of the [verified delivery](../design/verified-delivery.md), which was never released. An `import --update` gave a location to a new file, which a user
deleted before the import reached the old file. No collector ever got the location.

**Cause.** The verification dropped the entry in favor of the old file, which then lost the location through `kept_locations`, and so queued nothing.

**Partial fix.** If an entry from the time of the import has been due at a verification, the import ends by looking up the new owners of its moved locations, and queues those that they lack through a
temporary file. That left the leak of a killed import, and of a credential that cannot write the common directory of the input.

**A second fix was undone.** The leak needs a whole delay between the new owner's delete and the old owner's update. So the import sent `kept_locations` only for half a delay, less 30 s for a write in flight.
Later, and so always at a delay of up to a minute, the old owner queued the location, and the verification dropped it. We took that for safe, since the new owner had got it first.
But it left a queue entry for a live file. A model as tester found that valid imports then failed, which we fixed. Then a removal of that file with the queue off got its data freed,
and the `restore` of a backup that had it did not notice. That loss is worse than the leak. `test_restore_creates_no_file_whose_moved_location_was_freed` failed with that fix, and passes without it.

**Still open.** The object leaks if the new owner is deleted, a whole delay passes, and the import is killed after it has updated the old owner. Any other program that passes `kept_locations` for a deleted owner leaks it too.

| Alternative | Why not |
| --- | --- |
| Never send `kept_locations` | With a delay of a day, `admin check` would fail for a day after a correct import |
| The shards queue kept locations anyway | At delay 0 it frees a location whose new owner comes later, as the C++ interface permits |
| Kept locations become candidates | They would need a sweep, and as holders they would double the delay of the new owner's delete |
| Read the status before each batch, and fence the batch by the verification's id | Another shard may begin the same verification later, so the race stays |

**Tests.** `test_moved_location_is_delivered_once_its_new_owner_is_gone`. The expected failures `test_killed_update_leaks_no_moved_location` and `KeptLocationWhoseNewOwnerIsGoneDoesNotLeak` show the open part.
