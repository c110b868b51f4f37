# A failed `restore` leaked objects

**Found by** the backup tester, a model. A quota refused 91 of 100 restored files, and their objects were never delivered.

**Cause.** All restored locations left the queue before the first create.

**Fix.** The delivery stays suspended while the files are created. Afterwards the queue loses the locations of the files whose create
succeeded or has an unknown outcome. SIGINT, SIGTERM and SIGHUP wait for that step. After SIGKILL the suspension stays, and whatever ends
it, `garbage resume` or the next attempt, first removes the locations of all files in a cut from the queue.

**Rejected.** Queueing the locations again after a failure. SIGKILL would still leak them, and a late duplicate of that command could queue
a location that a second attempt has restored.

**Tests.** `test_failed_restore_leaks_nothing` and `test_interrupted_restore_leaks_and_frees_nothing`.

**Cost.** No garbage is delivered during a restore whose locations are queued. A create with an unknown outcome that was not applied still
leaks its objects unless the restore is resumed.
