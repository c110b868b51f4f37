# A failed `restore` leaked objects

**Found by** the backup tester, a model. A quota refused 91 of 100 restored files, and their objects were never delivered.

**Cause.** All restored locations left the queue before the first create.

**Fix.** The delivery stays suspended while the files are created. Afterwards the queue loses the locations of the files whose create
succeeded. SIGINT, SIGTERM and SIGHUP wait for that step. After SIGKILL the suspension stays, and whatever ends
it, `garbage resume` or the next attempt, first removes the locations of all files in a cut from the queue.

**Rejected.** Queueing the locations again after a failure. SIGKILL would still leak them, and a late duplicate of that command could queue
a location that a second attempt has restored.

**Bugs of this fix,** which a tester of the fixes, a model, found. The end of the search bounded only where a page of the queue began, so the
locations of files that were deleted meanwhile were removed too, and leaked. And if restored files were deleted after SIGKILL, `garbage resume`
kept their first queue entries, which were delivered before the second deletion's delay. A shard now records the end of its queue with a
suspension. Only earlier entries are removed, and so is each that a later one repeats. Signals are also deferred from the suspension on.

**Tests.** `test_file_deleted_during_a_restore_is_queued_once`, `test_failed_restore_leaks_nothing` and `test_interrupted_restore_leaks_and_frees_nothing`.

**Cost.** No garbage is delivered during a restore whose locations are queued.

**Creates in doubt.** The first fix took a create with an unknown outcome for applied, so its objects leaked if it was not. A lookup cannot
decide that, since the shard has just failed to answer, and the file may be renamed. Such a restore now ends like a killed one: the suspension
stays, and its error names the `garbage resume` that decides from a cut (`test_restore_with_creates_in_doubt_leaks_nothing`). The cost is that
no garbage is delivered until the operator runs it, or resumes the restore.
