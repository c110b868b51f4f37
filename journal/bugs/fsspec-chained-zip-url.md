# The block of a chained zip URL succeeded without an archive

Found by the client tester, a model.

**Symptom.** `with fsspec.open("zip://member::ridgeway://...")` stored nothing if a wrapper had closed the member, or if the commit failed.

**Cause.** The writer learned of the block's end only from a write during its exit, and a closed member writes nothing. The commit ran in the
finalizer of `ZipFileSystem`, which drops exceptions.

**Fix.** A patch of `OpenFile.close` tells the writer. An archive that `fsspec.open` has created is stored there, so an error reaches the caller.

**Test.** `test_block_of_a_chained_zip_url_stores_the_archive_or_raises`, and the test after it.

**Cost.** A program can no longer add members to such an archive after the block.

**Open,** as an expected failure: the members of `fsspec.open_files` share an archive, and no block is known to be the last. A finalizer still
stores that archive, and only prints an error.

**A wrong first version** relied on `OpenFile.close` alone. A tester of the fix, a model, showed that it ignored the block of
`OpenFile.open()`: it lost a complete archive, and stored a failed one. The writes of the member's `close` count again, unless a finalizer
makes them. Without `OpenFile.close`, a finalizer stores that archive too. Test: `test_opened_member_of_a_chained_zip_url_decides_on_the_archive`.

**A bug of the second version,** from a tester of the fix, a model. The destructor of an unclosed pyarrow stream counted as the program's `close`
of the member, and replaced the archive. `is_below_finalizer` now recognizes it. Test: `test_unclosed_arrow_stream_over_a_zip_member_...`.
