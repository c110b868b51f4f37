# A prefetching reader returned bytes of other offsets

Found by the client tester, a model.

**Symptom.** With `cache_type="background"`, 38 of 1,500 reads of a file with several locations were wrong.

**Cause.** Two threads appended the size of the same object to one list.

**Fix.** The sizes are stored by index.

**Test.** `test_concurrent_reads_agree_on_the_offsets_of_objects`.

**Cost.** None.
