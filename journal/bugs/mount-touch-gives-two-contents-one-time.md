# Other hosts saw two contents with one size and time

**Found by** a model as tester, as a regression of [the stored time of a lock file](mount-open-lock-file.md).

**Symptom.** After a write in place, `touch`, `fstat` and `close`, another host had seen the former and the new bytes with the same `mtime_ns`.

**Cause.** `touch` stored its time with the former bytes, and also gave it to the draft. A `close` within 1 s of an `fstat` keeps the draft's time.

**Fix.** The draft gets that time plus 1 ns. As on a local file system, a tool that compares only seconds can miss two changes in one second.

**Test.** `test_publication_after_touch_has_a_later_time`.
