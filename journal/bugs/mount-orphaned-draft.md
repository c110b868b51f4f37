# Refused changes that only a reader kept lost a `utime`, and stopped other calls

**Found by.** A model as tester. It was a regression of [the fix for SQLite](mount-discarded-shared-draft.md), in no release.

**Symptom.** A `close` got `EDQUOT` while an idle read-only descriptor was open. Until that one was closed, `utime` succeeded but was never stored, and `truncate`, `rename`, `touch` and a small rewrite failed with `EDQUOT`.

**Cause.** Each call treated the kept draft as that of an active writer. The time went into the draft, which the last close discarded. The other calls first published the refused bytes.

**Fix.** A time is stored at once if the draft was refused. A refused draft in which no descriptor has changes is *orphaned*. A rename moves it with the file. A truncation by path, or a change through a write-only descriptor, tries to publish it, and otherwise
discards it and starts from the published bytes. The close of a write-only descriptor without changes ignores it. SQLite makes none of those calls on an open `-wal` file.

**Not chosen.** To truncate the kept draft would store a prefix of bytes whose writer got an error, and a refused truncation could not be undone. A write beyond the published size discards nothing, since that would leave a hole.

**Still open.** A write through a descriptor that can also read joins the refused bytes, and fails with them. SQLite's next connection makes the same calls, also within the published size after a reset of `-wal`, and needs those bytes.

**Tests.** `test_refused_changes_that_only_a_reader_keeps_stop_no_later_call`, and the expected failure `..._stop_no_updater`.
