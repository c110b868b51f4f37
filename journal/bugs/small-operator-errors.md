# Small errors of the operator's tools

**Found by** the operations tester, a model.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a restore, `garbage enable` had a delay of 0 | The settings of a disabled queue were not restored | They are | `test_disabled_queue_keeps_its_delay` |
| `"version": null` overwrote a concurrent change | An empty version counted as absent | Such a line only creates a file | `test_empty_version_only_creates` |
| `find PATH --server` omitted the trashed files if `PATH` had gone or was a file | The lookup came first | The trash is searched regardless | `test_find_searches_the_trash_for_a_path_that_has_gone` |
| `du --depth` failed at a path above 4,096 bytes | It checked a listed path like a user's | It scans by path and id | `test_du_by_depth_reaches_long_paths` |
| `rotate-ca` replaced a symbolic link, and the linked file kept the old key | The new file was renamed over the link | It and `issue` resolve the link | `test_key_behind_a_symbolic_link_is_replaced_in_the_linked_file` |
| A seed with port 99999 gave only a warning | Only the digits were checked | The range is checked | `test_seed_with_an_impossible_port_is_a_configuration_error` |

Refusing an empty version would have broken a table in which only the new files have none. The commands also raise their limit on open files,
since a cut connects to every node; the tester found that by reading, and it has no test.

**Cost.** An unconditional update needs a line without the `version` field, or `--ignore-field version`.
