# A filtered feed omitted the `rmdir` of an ancestor

**Found** by a model as tester: `read_changes(path="/run/output")` reported `remove_tree("/run")`, but not `rmdir("/run")`, although the manual promises the removals of ancestors.

**Cause and fix.** `ConcernsPath` did not list `rmdir` among the changes that affect descendants. It does now.

**Test.** `test_path_selects_the_rmdir_of_an_ancestor`.
