# A transaction stored a file whose wrapper still buffered data

Found by the connector tester, a model.

**Symptom.** 8,192 of 12,000 bytes replaced a good file, and the later `close` of the `io.TextIOWrapper` reported success.

**Cause.** A commit closed and stored each open file of its own thread. A wrapper skips its flush if its file is closed.

**Fix.** Before it commits any file, a transaction checks that its own thread, and each thread or task that has ended, has left none open outside
a `with` block. Otherwise it discards
all files and raises `EBUSY`. The manual of 95d95ac recommends a transaction for compressing wrappers, and `gzip.open(file)` never closes
`file`. So a file also counts as closed if its last write came from the `close` of a compressor or an archive writer that holds it directly.

**Other options.** Leaving each open file to its own `close` lets a transaction succeed without a file that is never closed. Committing a file
that nothing references publishes one that a handled exception has abandoned.

**Test.** `test_transaction_with_an_open_file_stores_nothing`, and the four tests after it.

**Cost.** A program that leaves a plain file to the commit now gets an error, and must close the file. Each write in a transaction reads its
caller's frames.

**Two wrong versions** asked the garbage collector whether a wrapper holds the file, and committed it otherwise. The first counted a closed
`ParquetWriter` or `TarFile` too, and so lost its file, as a tester of the fix, a model, found. Neither could see a buffered pyarrow stream,
which holds the file in C++, so its file was still truncated.
