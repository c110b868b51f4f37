# An import without the admin role leaked a moved location

Found by a model as tester in the first version of the [verified delivery](../design/verified-delivery.md), which was never released. An `import --update` gave a location to a new file, which a user
deleted before the import reached the old file. No collector ever got the location.

**Cause.** The verification dropped the entry in favor of the old file, which then lost the location through `kept_locations`, and so queued nothing.

**Fix.** If an entry from the time of the import has been due at a verification, the import ends by looking up the new owners of its moved locations. It queues those that they lack, through a
temporary file. The next verification protects an owner that was only renamed. An import that is shorter than the delay pays one status request.

**Still open.** The object leaks if the import is killed before that step and not repeated, or if the credential cannot write the common directory of the input, which prints a warning.
Any other program that passes `kept_locations` for a deleted owner leaks it too.

| Alternative | Why not |
| --- | --- |
| Send no `kept_locations` | Each moved location would be queued while a live file has it. For a whole delay, `admin check` would fail, and the import would refuse its own repetition |
| The shards queue kept locations anyway | The same, and at delay 0 it frees a location whose new owner comes later |

**Tests.** `test_moved_location_is_delivered_once_its_new_owner_is_gone`. `KeptLocationWhoseNewOwnerIsGoneDoesNotLeak` shows the open part, as an expected failure.
