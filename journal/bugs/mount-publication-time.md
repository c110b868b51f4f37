# Incremental backups missed a file that was closed late

**Found by.** A model as tester. Another found that the first fix broke git.

**Symptom.** `tar -g` on another host stored an open file as empty, and skipped it after its close. With the first fix, `git rebase` took its own files for modified.

**Cause.** A publication had the time of the last write. The first fix always used its own, but git records the time of an `fstat` before the `close`.

**Fix.** A publication has its own time, unless one was set, or `fstat` has reported that of a write in the last second. A rename still changes no time. See [the rules](../design/mount-rules.md).

**Tests.** `test_publication_has_its_own_time_unless_one_was_set`, `test_close_keeps_the_time_that_fstat_has_just_reported`, `LatePublicationAdvancesATimeThatWasReported`.
