# A transaction dropped the compressed file of a pool's thread

**Found by** a tester of the Python fixes, a model.

**Symptom.** A pool that outlived the transaction wrote `with gzip.open(file_system.open(...))`. The commit succeeded without the file.

**Cause.** The commit left every open file of a running thread to its own `close`, which `gzip` never calls.

**Fix.** A closed encoder completes the file, whichever thread opened it. A trailer takes several writes, so the commit first checks that no
thread is still inside the encoder's `close`.

**Test.** `test_transaction_commits_the_compressed_file_of_a_running_thread`, and the test after it.

**Cost.** If a transaction ends between two gzip members of another thread, it stores the first, and the next `write` raises.
