# A repeated restore copied live files into the trash without a warning

**Found by** the tools tester, a model.

**Symptoms.** With the garbage queue off, a second `restore --merge` created a trashed tree again that a user had restored. After `garbage enable`,
its purge delivered the locations of live files.

**Cause.** With the queue off, the restore compared only the paths of the cluster's trash with those that it restored.

**Fix.** Before `--merge` creates trashed trees, it compares their locations with those of all files, and names a file that shares one. It still
creates the tree: files may share locations while the queue is off, and a refusal would keep a backup with such files from resuming. With the queue
on, it refuses as before.

**Test.** `test_merge_reports_a_trashed_tree_whose_files_are_live`.

**Cost.** Such a restore reads the backup once more, and the whole namespace.
