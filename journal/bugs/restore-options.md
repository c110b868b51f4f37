# `restore` mishandled quotas, the trash and a trailing slash

**Found by** the backup tester, a model. The tests are in `test_restore_safety.py`.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After one conflict, `--keep-going` set no quota, and left the trash in the live namespace | Any error ended the restore after the entries | It goes on after reported entries. Only a trashed tree that lacks a file stays staged, so that `--merge` can complete it | `test_keep_going_restores_quotas_and_spreads_the_trash` |
| The whole trash landed on one shard, which purged 41 of 90 trees | All trees were staged in one directory | That directory is split first | The same |
| `--merge` set a raised quota back | Quotas were set unconditionally | An existing quota stays, with a warning if it differs | `test_merge_keeps_a_changed_quota` |
| `--to /archive/` created the file `/archive` | Normalizing the path dropped the slash | A file is refused | `test_trailing_slash_names_no_file` |

A quota that was cleared after the backup looks like one that an interrupted restore has yet to set. So it is set again, and the command says so.

**Cost.** One more request for each quota.
