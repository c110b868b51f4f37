# An append failed after two repairs

**Found by.** A model as tester.

**Symptom.** `close` got `EIO`, and discarded the append.

**Cause.** The first repair gave the draft objects that were not open, and the second removed them. Only a rebased commit looked for a newer entry after an error.

**Fix.** Each commit does so after an I/O error. An object whose sync has failed refuses another commit.

**Tests.** `test_appender_follows_two_repairs`.
