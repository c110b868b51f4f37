# A truncated object shifted all later bytes of its file in fsspec

**Found by** a model as tester. With 4 KiB cut from the first of two objects, 256 of 512 ranged reads returned other bytes without an error.

**Cause.** An entry has no sizes of its objects. The reader took their offsets from their present sizes, and never compared the sum with the file's size.

**Fix.** A read beyond the first object first checks that sum, and raises `EIO` if it is too small. Any object may be the short one, so no later offset is known.
It costs one `get_size` for each object, once for each reader; before, only the objects up to the end of the range needed one. A file whose last object has surplus bytes can still hide a truncation of at most that many.

**Test.** `test_short_part_shifts_no_bytes`.
