# The procedure for a failed storage server did not survive deletes

**Found by** a model as tester, on the programs of 0.3.0.

| What happened | Cause | Fix |
| --- | --- | --- |
| After one affected file was deleted and collected, the import relocated none. With one delete in each round, 996 of 1,000 files stayed | The guard refused the input for the deleted file's healthy location, although a line with a `version` creates nothing | Such a line fails only if it adds a delivered location to its file, and no other line fails with it |
| Within the delay, the deleted files' objects were never delivered | The import removed every location of its input from the queue | It removes those of the lines that it has imported |
| `find --server` printed nothing for a small tree that was trashed and restored meanwhile | It listed the trash before and after one read | It always takes a cut |

The check of the trash and the guard of a credential without the admin role had the first mistake too, so `rm -r` of one affected directory stopped the procedure. All three now record a hazard for each location, and the update checks what it adds.
Looking the files up before the checks would have been simpler. But a file that is restored from the trash has its former version, so its line would then be applied unchecked.

**Cost.** `find --server` of a small tree holds all writes for a few commits, as that of a large one did. A line with a version takes 16 more bytes for each location.

**Tests.** `tests/cluster/imports/test_storage_server_replacement.py` and `ServerSearchTest`.
