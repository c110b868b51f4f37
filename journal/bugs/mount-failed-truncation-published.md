# A failed `ftruncate` of a set-user-ID file was published

**Found by.** A model as tester.

**Symptom.** The call got `EROFS`, but a later `close` stored the shorter file with its bit.

**Cause.** The kernel sends the size and the cleared mode in one request, and the draft changed before the mode was refused. The time of a refused draft had the same order.

**Fix.** The mode comes first, and a truncation makes no separate update of the time. As on ext4, a truncation that then fails has still cleared the bit.

**Tests.** `test_failed_ftruncate_of_a_set_user_id_file_changes_nothing`.
