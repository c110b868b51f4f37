# An incremental backup missed an old file that replaced another

**Found by.** A model as tester.

**Symptom.** After `mv candidate model` or `cp -p candidate model`, `tar -g` skipped `model`, and a restore returned the replaced bytes.

**Cause.** The change time was the modification time. GNU tar saves each name that its last run did not see, but for a known name it relies on the two times.

**Fix.** The attribute that marks an overwrite now has its time, which is the change time if it is the later one. A rename onto a file sets it too. See [the rules](../design/mount-rules.md#times).

**Open.** An old file that takes the name of a removed one, and renames by other kinds of client.

**Test.** `test_replacement_by_an_old_file_advances_the_change_time`.

**Four more cases,** from a model as tester. `cp -p` onto an empty file is fixed: a publication with a set time stores a change time unless its own `open` has created the file (`test_old_copy_stores_a_change_time_only_in_an_existing_file`).
Three stay open. A `utime` after a closed append looks like that of `rsync` on a new file, so a change time for it would add an attribute to each such copy. A rename within a second of a write skips the update, to keep the usual write and rename fast.
A rename stores none for a symbolic link. `test_backdated_append_or_link_advances_the_change_time` is an expected failure.
