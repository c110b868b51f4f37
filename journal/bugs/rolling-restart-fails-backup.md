# A rolling restart failed a running backup

**Found by** a model as tester.

**Cause.** A replica that restarts from a snapshot after the cut has lost it. The backup [started again](drain-fails-backup.md) only if the voters had changed.

**Fix.** It also starts again if a node has another process id or boot id. So do `admin check` and the searches of the garbage commands.
To let `status --wait` wait for a backup, as for a scan, would stop a rolling restart for hours.

**Still open.** The fifth loss of a cut fails the command. A container that restarts with the same process id is not noticed.

**Test.** `test_backup_starts_again_when_a_restart_removes_its_cut`.
