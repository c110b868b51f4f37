# A repeated restore copied live files into the trash

**Found by** the tools tester, a model.

**Symptoms.** With the garbage queue off, a second `restore --merge` created a trashed tree again that a user had restored. After `garbage enable`,
its purge delivered the locations of live files.

**Cause.** With the queue off, the restore compared only the paths of the cluster's trash with those that it restored.

**First attempt.** A warning that named a file with such a location. The tree was still created, so that was no fix. A refusal of every shared
location would keep a backup whose own files share one from resuming.

**Fix.** Before `--merge` creates trashed trees, it finds the backup's locations that the cluster has at a path where the backup does not, live or in
a newer tree of the trash. It skips and names each tree with such a location. If the tree is still staged it refuses; at first it went on silently,
as a tester of the fix, a model, found. With the queue on, it refuses as before.

**Tests.** `test_merge_skips_a_tree_that_a_user_has_restored` fails without the fix. `test_merge_resumes_a_backup_whose_own_files_share_a_location`
guards against a refusal.

**Cost.** Such a restore reads the whole namespace, and the backup once or twice more. It needs 24 bytes for each location, as with the queue on.
