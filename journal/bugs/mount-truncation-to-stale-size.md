# A truncation to the size that the mount last knew did nothing

**Found by.** A model as tester.

**Symptom.** After another host's append, `ftruncate` to the former size and `fsync` succeeded, and the appended bytes stayed. With `--file-ttl`, so did `truncate`.

**Cause.** For an unchanged size the mount only set the time, and repeated that update on any later version.

**Fix.** That update requires the size. Otherwise a descriptor gets `ESTALE`, and a call by path truncates the current version. A draft of appends, which would follow any version, takes the ordinary truncation.

**Tests.** `test_ftruncate_to_the_size_of_a_former_version_fails`, `test_truncate_to_the_cached_size_takes_effect`.
