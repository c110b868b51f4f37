# `get_quota` followed a concurrent rename

Found by the history tester, a model.

**Symptom.** It returned a limit or an exact usage that its path never had.

**Cause.** A read that waits for polls knew its directory only by id.

**Fix.** It is retried if the directory has left the path, and waits for new polls if the partition's version has changed.

**Test.** `QuotaTest.ReadDoesNotFollowARenameOfItsDirectory`.

**Cost.** One retry, or one more round of polls.
