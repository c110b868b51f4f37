# The checkpoint example hung or leaked when one process was killed

Found by the client tester, a model.

**Symptom.** It waited for ever for a killed writer. After its main process was killed, the writers stored 109,985 objects whose
locations the collector had freed.

**Cause.** `multiprocessing.Pool` does not notice a dead worker, and workers do not notice a dead parent.

**Fix.** The examples use `ProcessPoolExecutor`, and a writer exits with its parent.

**Test.** `test_checkpoint_example.py`.

**Cost.** None.
