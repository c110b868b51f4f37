# Above 64 nodes, a rolling restart failed running scans

- **Found by** a model as tester, on 66 real processes.
- **How it showed.** `status --wait` returned although scans depended on one replica, and the next restart failed 12 of 12.
- **Cause.** Above 64 nodes the reports come from the controller, and `CopyWithoutShardLoads` omitted `cuts`.
- **Fix.** It copies them. These reports differ in age by seconds, so this needs [the fix for short scans](short-scans-unsettle-cluster.md).
- **Test.** None in the project, whose cluster tests have ports for 19 nodes.
