# `status` came from a removed node's stale map

**Symptom.** `test_add_and_start_do_not_wait_for_a_removed_node` failed in 2 of 14 runs: after `cluster add`, `status` lacked the new node.

**Cause.** The removed node was running and still a seed. It is not in the map's relay tree, so it learns of a change only from the reply to its next report, up to 250 ms later. With that node as the only seed,
the first `status` after `cluster add` lacked the new node in 2 of 3 runs.

| Option | Result |
| --- | --- |
| A removed node refuses `status` | Not built. It breaks a client whose only live seed is that node, and does nothing for a member that lags |
| **If a collected report names a newer map, the node waits up to 200 ms for it, and collects once more** | Kept |

**Limits.** After the timeout, the reply uses the old map as before. Above 64 nodes the reports come from the controller's table, so they may be too old to show the lag. `top` and `routes` do not wait.

**Test.** `test_status_from_a_removed_node_shows_the_latest_change`.

**`top`** now collects its reports in the same way (`TopFetchesTheMapThatOtherNodesReport`). `route` still answers from the seed's table: any credential may ask it over UDP, so it must not cost a message to each node.
