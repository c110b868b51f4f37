# A transaction dropped the compressed file of a pool's thread

**Found by** a tester of the Python fixes, a model.

**Symptom.** A pool that outlived the transaction wrote `with gzip.open(file_system.open(...))`. The commit succeeded without the file.

**Cause.** The commit left every open file of a running thread to its own `close`, which `gzip` never calls.

**Fix.** If the reference count shows that only the transaction holds the file, nobody can close it. It then counts as a file of a finished
thread: a closed encoder completes it, and otherwise the commit raises `EBUSY`.

**A wrong first version** completed every file after its encoder's `close`. A tester of the fix, a model, showed that it published the first of
several gzip members while their thread was still writing. It also walked the frames of other running threads, which returned freed objects.

**Bugs of the second version,** from the same tester. A closed `TarFile` is cyclic garbage that still references its file, so the commit now runs the
collector first. A dropped file that a retry had replaced failed the transaction, and is now ignored unless it is complete.

**A referenced file.** A result or a traceback that references the file looks like a thread that will write more, so the commit still omitted such a file.
It now raises `EBUSY`, since an error is better than a silent loss. That also fails a thread that is between its encoder's `close` and the file's, outside a
`with` block of the file. Two tests that expected such a thread to succeed now expect an error for both sides, and the former contents. A tester, a model, judged that
this hides no loss, and found that a task's retry cannot save the transaction while the failed attempt's future is referenced.

**Test.** `test_transaction_commits_the_compressed_file_of_a_running_thread`, and the tests after it.

**Cost.** A file that a running thread drops without `close` now fails the transaction, instead of only causing a warning. A commit with
another thread's unclosed encoder file takes one full collection.
