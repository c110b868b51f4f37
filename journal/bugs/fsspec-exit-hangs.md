# A process with an open writer of an S3 store never exited

Found by a second client tester, a model.

**Symptom.** After an uncaught exception, the interpreter hung in a finalizer.

**Cause.** Discarding completes the object and deletes it, and both wait for fsspec's I/O thread, which does not run during
finalization. So does the finalizer of the store's own file.

**Fix.** During finalization, a remote object is left alone.

**Other options.** Discarding from an `atexit` handler would come before the handlers that close files on purpose.

**Test.** `test_interpreter_exits_with_an_open_writer_of_an_asynchronous_store`.

**Cost.** An incomplete multipart upload stays in the bucket, as after a kill.
