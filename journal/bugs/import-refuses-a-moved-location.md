# An import refused a live location that an update had moved

**Found by.** A model as tester. It was a regression after 0.3.0, in no release.

**Symptom.** At a short garbage delay, an `import --update` without the admin role moved a location to another file. Until the next verification, the same input without `--update`, and a second move, failed with "the location of a deleted file".

**Cause.** Such an update queues the moved location, and the verification drops it. The check excused a queued location only with `--update`, and only if the file of a line with that location had it.

**Fix.** Each such import excuses a queued location that the file at any of its paths has.

**Cost.** One lookup for each line, only if the queue has a location of the input.

**Test.** `test_location_that_an_update_has_moved_and_queued_is_accepted`.
