# `admin check` exited with 0 although its `ok` was false

**Found by** a model as reviewer. With a shared or a queued location of an existing file, only the JSON said so. A scheduled check that reads the exit status missed a broken rule of ownership.

**Cause.** [A decision](garbage-review-fixes.md): scripts used the command as a barrier, and the cluster itself is intact.

**Fix.** The exit status is 1 whenever `ok` is false. A script that wants only the cluster's own state passes `--skip-locations`, which is faster too.

**Tests.** `test_check_reports_two_owners_only_while_the_queue_is_on` and `test_backlog_counts_as_an_owner`.
