# A transaction stored a file whose wrapper still buffered data

Found by the connector tester, a model.

**Symptom.** 8,192 of 12,000 bytes replaced a good file, and the later `close` of the `io.TextIOWrapper` reported success.

**Cause.** A commit closed and stored each open file of its own thread. A wrapper skips its flush if its file is closed.

**Fix.** If files are still open, the commit asks the garbage collector which of them are attributes of an object with a `close` method. Those
leave the transaction, and are stored at their own `close`.

**Other options.** Never committing an open file is simpler, but a program that leaves a plain file to the commit would lose it.

**Test.** `test_transaction_leaves_a_wrapped_file_to_its_close`.

**Cost.** Two scans of the heap for a transaction that ends with open files.

**A wrong first version** counted a closed `ParquetWriter` or `TarFile` too, and so lost its file, as a tester of the fix, a model, found. A holder
must now say that it is open. **Open,** as an expected failure: the collector cannot see a buffered pyarrow stream, which holds the file in C++.
