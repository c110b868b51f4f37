# A standby refused the exports of its source, and `restore --path` inherited nothing

The first is a regression of [an earlier fix](export-date-covers-other-lines.md), and the second one of its open cases. A model as tester found both.

**Cause.** A restored cluster knew only a time before which another cluster may have freed data. It could not recognize that cluster's exports. The time was part of the settings, which `--path` must not set.

**Fix.** The shards keep a record of its own, which every restore of another cluster's backup adds to. It names that cluster, the digits and the time that an export would have had at the backup, and the backup's delay.
An export with those digits counts if it is later than the backup, and younger than the delay, as a later backup would. It never counts against the standby's own forgotten deliveries, nor after a backup of a second cluster.

**Cost.** After `restore --path` from a cluster that has used its queue, imports are guarded, and refuse inputs that may be older than that backup.

**Still open.**

- If the source lowers its delay after the backup, the standby accepts an export whose data is freed within the former delay. No input can tell of a change after it was written, and a restore has the same limit. The refusal of every export had hidden that; 0.3.0 accepts it too.
- A backup of 0.3.0 lacks the digits. A merge of a new backup supplies them.
- A cluster that 0.3.0 has restored has no record. The upgrade could date one. But it would name no source, so each existing standby would refuse its mirrors for ever, and its operator would turn to `--accept-freed-data`, which also ends the exact check.
- A fork is a copy of its origin's state, so nothing that the two derive from that state tells their exports apart.

**Tests.** The four `test_standby_*` and `test_import_refuses_a_freed_location_after_the_restore_of_a_path` in `test_inherited_garbage_settings.py`, and `test_standby_from_an_old_backup_mirrors_its_source`.
