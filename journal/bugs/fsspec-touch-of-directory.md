# fsspec's `touch` of a directory failed

**Found by** a model as tester: `touch(directory, truncate=False)` raised `IsADirectoryError`, unlike `LocalFileSystem`.

**Cause and fix.** The service refuses an update of a directory that names no attribute. `touch` now passes the time.

**Test.** `test_touch_sets_the_time_of_a_directory`.
