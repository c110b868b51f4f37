# A short rename failed with name_too_long

Found by the namespace tester, a model.

**Symptom.** After 1,500 rotations beside 2,000 published directories, their parent could not be renamed.

**Cause.** Each rotation passed its stored bound on to all ancestors. The measurement that corrects a bound charged for
subdirectories before it had finished their parent, and so gave up.

**Fix.** A rename measures a bound above 1,024 bytes, and the measurement charges for a subdirectory when it enters it. Older log
entries keep the old rules.

**Test.** `NestingTest.RotationsBesideManyPublishedDirectoriesDoNotBarARename`. Its first version passed without the fix, because
the new name was too short.

**Cost.** Up to 200 µs for the rename of such a directory.
