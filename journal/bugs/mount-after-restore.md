# A mount failed for ever after a restore

**Found by.** A model as tester.

**Symptom.** Python clients followed a restore at the same addresses, but each call of a mount got `EIO`.

**Cause.** `ridgeway` binds every command to one cluster.

**Fix.** `mount` is not bound. Restored entries have new ids, so open files and working directories get `ESTALE`.

**Tests.** `test_mount_follows_a_restore`.
