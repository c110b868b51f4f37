# A loop of updates of a split directory blocked its quota and its migration

- **Found by** a model as tester, on real processes.
- **How it showed.** Beside 16 threads that changed the mode of `/team`, `quota set` and `admin migrate` timed out. An existing quota took up to 4 s to refuse or accept creates.
- **Cause.** A quota request was refused at once for any lock on its path. Each update also raises the partition's version, which voids a stamp, and cancels a handover.
- **Fix.** A quota request waits up to 150 ms for the lock. A stamp and a handover [pause the updates](../design/pause-of-directory-updates.md).
- **Tests.** `test_directory_update_load.py` and `QuotaTest.IsEnforcedDuringUpdatesOfItsSplitDirectory`.
