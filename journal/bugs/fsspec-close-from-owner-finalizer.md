# A `close` from an owner's `__del__` stored nothing, or hung

Found by a connector tester, a model.

| Symptom | Cause | Fix |
| --- | --- | --- |
| In a reference cycle, the `close` of an `io.TextIOWrapper` succeeded and stored nothing | The wrapper's finalizer had run first, and its flag `_finalizing` stays set | The writer clears the flag |
| At the exit, a small file raised `NameError` | Its object is created at `close`, when the builtin `open` is gone | The store uses `io.FileIO` |
| The exit hung while a daemon thread was writing | The stopped thread holds the writer's lock | `close` raises |
| The exit hung with an asynchronous store, as we found beside it | fsspec's I/O thread has stopped | `close` raises |

**Test.** `test_finalizer_of_an_owner_stores_buffered_text`, and both `test_close_at_the_exit_does_not_wait_for_...`.

**Cost.** None. An `io.BufferedWriter` frees its buffer in its finalizer, so a later `close` raises `ValueError`, and the former file stays.
Clearing its flag too could publish a file without the owner's last write.
