# A local object could be acknowledged below an unsynced directory

Found by a second client tester, a model, by reading.

**Symptom.** After a power loss, a file could lack its object. We showed the missing sync, and ran no power loss.

**Cause.** A writer synced only the directories that it had found missing. Another writer, which may never close, could have just
created them.

**Fix.** A process syncs all ancestors of a directory with its first object there.

**Test.** `test_writer_syncs_the_directories_that_another_has_just_created`.

**Cost.** A few syncs of unchanged directories for each directory and process.
