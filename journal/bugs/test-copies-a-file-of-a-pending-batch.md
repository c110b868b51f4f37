# A test of concurrent restores chose a file that the stopped restore had already sent

**Found by** a model as developer, in one run of the backup tests on overloaded cores.

**Symptom.** `test_killed_restore_keeps_its_copy_of_a_restored_file` failed in its setup. The restore to `/copy` was refused, correctly, because the file existed, although the preceding listing lacked it.

**Cause.** By a reading of the test: the node can apply a batch of the stopped restore after that listing.

**Fix.** The test uses `copy_missing_file`, as its neighbours do, which tries the next name after that refusal. Its assertions are unchanged.
The first version tried adjacent names. A model as tester measured that 84% of the pending names have 50 pending successors, and none with a stride of 500, which the test now uses.
