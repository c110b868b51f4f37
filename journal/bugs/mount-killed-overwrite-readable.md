# A killed overwrite stayed readable while a child lived

**Found by.** A model as tester.

**Symptom.** New readers on the writer's host got the prefix, and the first rename failed with `EIO`.

**Cause.** The kill only marked the overwrite. The discard waited for the last descriptor, a publication, or an `open` for writing.

**Fix.** The `close` of the last killed writer discards it. A child's first write afterwards fails, where it used to publish the prefix.

**Tests.** `test_killed_overwrite_ends_before_the_exit_of_a_child`.
