# A pickled reader changed its version

Found by the client tester, a model.

**Symptom.** A spawned worker read the new version of a replaced file at the old offsets.

**Cause.** fsspec pickles a file as its path, and `info` looks the path up again.

**Fix.** A reader pickles with its entry, and has its details from the start.

**Test.** `test_reader_keeps_its_version_in_a_pickle_and_in_info`.

**Cost.** None.
