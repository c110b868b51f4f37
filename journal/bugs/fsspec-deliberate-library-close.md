# A deliberate `ParquetWriter.close` discarded its file

Found by the client tester, a model.

**Symptom.** A logger closed its writer in its own `__exit__`. After `sys.exit(0)` in the block, the process succeeded without the file.

**Cause.** Below a failed block, any `close` whose caller was in pyarrow, pandas or fsspec counted as that of the library's context manager.

**Fix.** The writer looks past the library's frames. If the program made the call, the file is stored, as for the writer's own `close`.

**Test.** `test_context_manager_of_the_program_can_close_a_parquet_writer`.

**Cost.** To discard the file, such an `__exit__` must pass its exception to the library's `__exit__`.

**A wrong first version** took a subclass's override of `close` for the program's call, and so stored the file of a failed block, as a tester
of the fix, a model, found. Test: `test_failed_block_of_a_parquet_writer_subclass_keeps_the_file`.
