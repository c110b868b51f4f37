# A missing object counted as a missing path

Found by the client tester, a model.

**Symptom.** A recursive `copy` succeeded with 23 of 40 files, and a mapper reported the others as missing keys.

**Cause.** The store's `FileNotFoundError` reached fsspec, which ignores that error in a recursive copy.

**Fix.** It becomes `EIO`. `copy` also raises by default if a source goes away.

**Test.** `test_missing_object_is_not_a_missing_path` and `test_recursive_copy_fails_if_its_source_goes`.

**Cost.** A copy of a changing tree needs `on_error="ignore"`.
