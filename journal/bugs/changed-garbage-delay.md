# A changed garbage delay did not apply to the backlog

Found by the history, lifecycle and core testers, all models.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After one read, raising the delay to a day held back none of 49,999 unread locations | A probe raises `deliverable_end` over all that is due, and reads checked only that | Each read is also bounded by the timestamps and the present delay |
| After the delay was lowered, an older location waited for all of the new one | Timestamps were 1/64 of the old delay apart, so it had none yet | They are at most 1 s apart, and are merged as they age, to 1/64 of their age |

`deliverable_end` is not lowered, because `restore` and recovery rely on it as the record of what may have been freed.

**Test.** `tests/simulation/scenarios/garbage_settings_test.cc`.

**Cost.** One log entry a second on a shard that releases locations, and up to 2,048 timestamps in its snapshot instead of 128.
