# An update that added no entry failed at an entry quota

Found by a model as tester in unreleased code. An `import --update` passed locations along 12 files in a directory at its quota, and failed with `quota_exceeded`.

**Cause.** After eight rounds, the import gave the remaining locations to temporary owners, although only a cycle needs them.

**Fix.** If the cluster refuses the temporary owners, the import follows each chain from its end, with one commit for each file. More rounds over all deferred lines would have taken quadratic time.
A cycle still fails there, and changes nothing.

**Test.** `test_only_a_cycle_needs_room_for_temporary_owners`.
