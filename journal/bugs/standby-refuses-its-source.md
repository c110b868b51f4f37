# A standby refuses the exports of its source, and `restore --path` inherited nothing

The first is a regression of [an earlier fix](export-date-covers-other-lines.md), and stays open. The second was one of that fix's open cases. A model as tester found both.

**Cause.** A restored cluster knows only a time before which another cluster may have freed data. It cannot recognize that cluster's exports. The time was part of the settings, which `--path` must not set.

**Fix of the second.** The shards keep the time beside the settings, and every restore of another cluster's backup raises it.

**Cost.** After `restore --path` from a cluster that has used its queue, imports are guarded, and refuse inputs that may be older than that backup.

**The attempt for the first, which was reverted.** The shards also stored the source's id, the digits and the time that an export would have had at the backup, and the backup's delay.
An export with those digits counted if it was later than the backup and younger than that delay. A model as tester then made a standby import freed data with status 0, in three ways that the refusal had prevented:

| Trigger | Result of the repair |
| --- | --- |
| The export passes the delay during the mirror | A second check after the last write failed the mirror. That left the suspension `shared-locations` after a rename, which a new mirror did not end |
| The source's queue was off at the backup | Fixed, by storing the delay in that case too |
| The source lowers its delay after the backup | No repair |

An export could carry the delay of its own time. But the source can lower it after the export, and the new delay applies to every queued location. No file can record a later change, so only a request to the source could prove that the data exists.
A refusal is less severe than a loss, so the acceptance, its fields and the second check are deleted.

**Also open.**

- A cluster that 0.3.0 has restored has no time. The upgrade could set one. But each existing standby would then refuse its mirrors for ever, and its operator would turn to `--accept-freed-data`, which also ends the exact check.
- A fork is a copy of its origin's state, so nothing that the two derive from that state tells their exports apart.

**Tests.** In `test_inherited_garbage_settings.py`: `test_import_refuses_a_freed_location_after_the_restore_of_a_path`, `test_standby_refuses_a_file_that_was_freed_at_a_lower_delay`, and the expected failure `test_standby_mirrors_a_new_export_of_its_source`.
