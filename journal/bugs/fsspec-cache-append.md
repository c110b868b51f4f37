# An append through a cache replaced the file

**Found by** a tester of the Python fixes, a model, with Debian's fsspec. The current one did it too, with `fsspec.open_files`.

**Cause.** fsspec starts those appends from an empty local file, and uploads that as the whole file.

**Fix.** An empty local file for an append to Ridgeway first gets the file's contents. As with any append through a cache, the upload is not
conditional on the version.

**Test.** `test_append_keeps_the_former_contents`.

**Cost.** One lookup and one download.

A tester of that fix, a model, found more:

- fsspec's `commit_many` uploaded the unflushed files before it closed them, so readers saw an empty file. It now only closes them. The fix above
  also raised `TypeError` in text mode. `test_open_files_uploads_only_the_complete_file` shows both.
- Further losses led to [staging files](fsspec-cache-shared-copy.md), which replace this fix.
