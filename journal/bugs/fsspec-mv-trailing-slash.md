# mv with trailing slashes nested a directory

Found by the client tester, a model.

**Symptom.** `mv("staging/", "step-1/")` gave `step-1/staging`.

**Cause.** Any destination with a slash counted as a directory to move into.

**Fix.** A single directory is renamed to a destination that does not exist.

**Test.** `test_mv_with_trailing_slashes_renames_a_directory`.

**Cost.** One lookup.
