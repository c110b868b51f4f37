# A backup with a full trash could not be restored

Found by the second operations tester, a model.

**Symptom.** Each `restore --merge` into an identical cluster ended with `no_space`, with live files missing.

**Cause.** Since the trash may take all free memory, a backup is as large as its cluster. The restore built the whole trash as
live entries, which nothing can purge, and mixed them with the real ones.

**Fix.** The live entries and their quotas come first. The trees follow oldest first, in batches of an eighth of the backup, and
each batch moves to the trash before the next. After `no_space`, the complete trees move there and the others are tried again. If
none is complete, the restore fails and says how to go on.

**Other options.** Newest first would let the cluster purge the newest trees for older ones. Dropping the trees that do not fit
would free data without the operator.

**Test.** `test_restore_of_trash.py`.

**Cost.** A restore reads the backup once more for each batch: once for a small trash, and at most eight times.

**Two bugs of the first version,** which a tester of the fix, a model, found. It let running clients follow a restore that lacked only trash,
so the advised `--merge` undid their deletes. They now follow only a complete one. And a second run created the purged trees again, for which
the cluster purged newer ones. It now skips absent trees that are older than one in the trash.
Another tester, a model, showed that this also skipped the trees that only a second backup had. It now applies only while a node is over half
full, and warns (`test_merge_adds_older_trees_while_memory_is_plentiful`).

**An unconfirmed lead.** A restore was reported to keep 2 of 30 trees under a long garbage delay, and to advise giving up the trash although a retry
succeeded. In one run with one node of 128 MiB and a delay of an hour, the first attempt succeeded and kept 33 of 35.
