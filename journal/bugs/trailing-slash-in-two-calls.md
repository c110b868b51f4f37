# get_seal and a directory's update ignored a trailing slash

**Found by** a model as tester, whose checker of recorded histories saw `update("/entry/", mtime_ns=7)` change a file.

**Cause.** Such an update is sent twice: first in the format of 0.2.0, and after `is_directory` with an extension. The second request had the canonical path, so it accepted a file that had replaced the directory.
`get_seal` lacked the check of the type that a lookup has.

**Fix.** The second request keeps the slash, and `get_seal` checks the type.

**Test.** `test_trailing_slashes.py`. Its first version alternated the types in one thread beside four updaters, and passed without the fix. The update, the `rmdir` and the `create` must start together.
