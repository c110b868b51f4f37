# An import without the admin role leaked a moved location

Found by a model as tester in the first version of the [verified delivery](../design/verified-delivery.md), which was never released. An `import --update` gave a location to a new file, which a user
deleted before the import reached the old file. No collector ever got the location.

**Cause.** The verification dropped the entry in favor of the old file, which then lost the location through `kept_locations`, and so queued nothing.

**First fix.** If an entry from the time of the import has been due at a verification, the import ends by looking up the new owners of its moved locations, and queues those that they lack through a
temporary file. That left the leak of a killed import, and of a credential that cannot write the common directory of the input.

**Fix.** The leak needs a whole delay between the new owner's delete and the old owner's update. So the import sends `kept_locations` only for half a delay, less 30 s for a write in flight.
Later, and so always at a delay of up to a minute, the old owner queues the location, and the verification drops it. That is safe, since the new owner has got it first.
A repeated `--update` accepts a queued location that one of its files has. The final step remains for a delay that is lowered during the import.

**Cost.** `admin check` reports such a location until the verification after its delay.

**Still open.** The object leaks if the delay is lowered during the import, the new owner is deleted, and the import is killed. Any other program that passes `kept_locations` for a deleted owner leaks it too.

| Alternative | Why not |
| --- | --- |
| Never send `kept_locations` | With a delay of a day, `admin check` would fail for a day after a correct import |
| The shards queue kept locations anyway | At delay 0 it frees a location whose new owner comes later, as the C++ interface permits |
| Kept locations become candidates | They would need a sweep, and as holders they would double the delay of the new owner's delete |
| Read the status before each batch, and fence the batch by the verification's id | Another shard may begin the same verification later, so the race stays |

**Tests.** `test_killed_update_leaks_no_moved_location` and `test_moved_location_is_delivered_once_its_new_owner_is_gone`. `KeptLocationWhoseNewOwnerIsGoneDoesNotLeak` shows the open part, as an expected failure.
