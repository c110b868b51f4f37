# Review of the follow-up fixes

A model that wrote none of them reviewed the second fixes for garbage, recovery, TLS, forks, quotas and fsspec. It ran each case once on real processes, unless a count is given.

## Found

| Case | Result | State |
| --- | --- | --- |
| A SIGTERM handler calls `sys.exit(0)` in a writer's block, `put_file` or `to_csv`, or a generator is closed | A truncated file replaced the former one in 5 of 6 programs; 0.2.0 kept it in all | Fixed by 560f98f2; all 6 keep it |
| Six nodes on overloaded cores, one host's clock 2 hours ahead, then a full restart or a partition | Not `settled` after 60 s in 5 of 9 runs, and in 0 of 9 with 0.2.0. The load was not equal. After 12 s, both builds served with uneven leaders (3 of 3 each) | Open; a probable regression with an unknown cause |
| 90 concurrent restores with the queue off | 23 failed with `no_space`, since a shard holds 64 suspensions | A new limit |
| The manual's procedure for a fork, on a cluster's first node | The node does not rejoin until its `seeds` name an intact node. Then the warning ends | Reported |

## Held

- `admin check` reported no queued location in 20 runs beside deletes, renames and purges.
- Ten quotas with partitions on other shards refused none of 19,000 creates below their limits.
- Beside a running fork, 80 of 80 lookups through intact seeds were right. Those through the fork's seed were stale, as the manual says.
- Of 169 reproducers of earlier bugs, 162 passed at e96cd2c4, and 164 at 0.2.0. One further failure is the open case above. In the other, the first `garbage enable`
  rightly refuses the set-up, since a node is down; with the queue configured earlier, it passes.

## Changed tests

These were read, not run.

| Test | Verdict |
| --- | --- |
| `test_release_fixtures.py`, `mixed_cluster.py` | As strict: `ok` meant that `problems` is empty |
| `test_shared_locations.py`, `test_documentation_examples.py`, `test_wide_directory_memory.py` | As strict |
| `test_procedure_errors.py`, `RandomRollbackTest`, `DuplicateNodeTest`, `RestoreOntoAnotherFileLeaksNoObject` | Stricter |
| `test_fsspec_unclosed_writers.py` | Follows the new rule, and still requires both writers' bytes |
| `ForkedClusterTest`, `MapLineageTest`, `test_copied_cluster.py` | Follow the weaker promise that the operator stops a fork. No node may exit, but the client now has only intact seeds |
| `CombinationRangeTest.KeepsEveryPromise` | **Weaker.** It accepts every wrong quota refusal near a migration, so it would hide a second bug of that kind. 8daa9a0c restored the strict check |
