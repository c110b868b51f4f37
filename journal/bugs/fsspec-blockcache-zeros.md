# `blockcache` returned zeros after a failed read

**Found by** a model as tester.

**Symptom.** One read through `blockcache::ridgeway://` failed in an outage. The same reader then returned 30 MiB of zeros without an error, and so did a new process with `check_files=True`.
A reader with `cache_type="mmap"` did the same.

**Cause.** The `MMapCache` of fsspec 2026.9 adds blocks to its set before it fetches them, and `blockcache` saves that set. fsspec 2022.11 adds them afterwards.

**Fix.** After any exception in a read, the reader clears its set. No set is saved or loaded, since [each reader has its own blocks](fsspec-blockcache-mixed-versions.md). So `blockcache` also
ignores a directory that already has zeros. The read raises the store's error, where it raised `TypeError`.

**Cost.** After an error, the reader fetches its earlier blocks again.

**Tests.** `test_read_after_a_failed_read_returns_the_contents`, `test_failed_read_does_not_affect_another_instance`. Without the fix, they fail with fsspec 2026.9.
