# A short object shifted the later bytes of a mounted file

**Found by.** A model as tester.

**Symptom.** After the store had truncated the first of three objects, reads returned the bytes of other offsets.

**Cause.** `Contents::FindPart` added the objects' sizes only up to the offset.

**Fix.** A read beyond the first object needs objects that total the file's size, or fails with `EIO`.

**Tests.** `test_short_object_shifts_no_bytes`.
