# `admin check` failed after the `peak` workload

Found by a model in the full-size measurement.

**Cause.** A checkpoint's marker files stored three counts as locations. Several markers in the trash had the same ones, which the check reports with the queue on.

**Fix.** A marker adds a hash of its path to each count, and has that hash as its mtime. User attributes were not chosen, since `peak` also runs below feature version 6.

**Test.** `test_peak_gives_no_location_to_two_files`.
