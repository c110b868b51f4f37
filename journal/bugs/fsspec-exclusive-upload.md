# An exclusive upload overwrote another writer's file

Found by the client tester, a model.

**Symptom.** Two `put_file(mode="create")` of one path both succeeded.

**Cause.** fsspec's `put_file` checks `exists`, and then opens with `wb`.

**Fix.** The upload opens with `xb`. An unknown `mode`, which also overwrote, is now an error.

**Test.** `test_exclusive_upload_overwrites_no_concurrent_file`.

**Cost.** None.
