# A repeated restore copied a renamed directory

**Found by** a developer, a model.

**Symptoms.** With the garbage queue off, `restore --merge` created the files of a renamed directory again at their old paths, and exited with 0. After
`garbage enable`, the removal of either copy would have freed the data of the other.

**Cause.** With the queue off, only the trees of the backup's trash were compared with the cluster's locations.

**Fix.** Every merge makes that comparison, for live files too. It refuses before it creates anything, or with `--keep-going` reports and omits those files.
An owner that the backup has at the same path does not count, so a copy with `--to` and a backup with shared locations still resume. A file that the
comparison found in place is never created, so a rename during the restore does not copy it either.

**Rejected.** Omitting the files with exit status 0: a shared location does not prove a rename, and the operator would not get the paths that they asked for.

**Tests.** `test_merge_does_not_duplicate_a_renamed_directory` fails without the fix. `test_merge_resumes_a_copy_of_live_files` guards against a needless refusal.

**Cost.** Each merge of files with locations reads the whole namespace, and the backup up to three more times. It needs 24 bytes for each location, or 48 with `--path`.

An interrupted copy with `--to` of files that were renamed since the backup looks like such a duplicate, so it must be removed and restored again.

**A renamed tree in the trash.** With the queue off, a copy of trashed files is allowed, and the operator must purge the trash before enabling the queue. A tester of
the fix, a model, found that the reminder was missing if the tree had been renamed first. Any tree that the backup's trash lacks now causes one
(`test_restore_warns_of_a_trashed_copy_with_another_path`). `garbage enable` still does not verify that rule. We built no such check: it needs a cut of the
whole namespace, which can fail on nodes that the trash fills, so busy clusters could not enable the queue. `test_known_issues_restore.py` shows both open cases.

**A lead that did not reproduce.** `garbage enable` directly after `rm -r --permanent` of a copy queued nothing, since a removal reads the setting in its own log entry or
prepare. That held for 300,000 files in one partition, in several, during a migration, and with a restart in between, three times each.
