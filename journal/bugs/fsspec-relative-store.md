# A relative file URL followed the working directory

Found by the client tester, a model.

**Symptom.** A worker with another working directory wrote objects that its parent could not find.

**Cause.** Only stores without a protocol were made absolute.

**Fix.** `file://` and `local://` links are made absolute too.

**Test.** `test_relative_store_url_does_not_follow_the_working_directory`.

**Cost.** None.
