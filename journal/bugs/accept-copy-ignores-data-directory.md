# `--accept-copy` skipped a node with another `data_directory`

- **Found by** a model as tester, on real processes.
- **How it showed.** After a copy of the data to new disks, `host start --accept-copy` succeeded, but accepted nothing, and the cluster did not serve.
- **Cause.** `NodeDirectory::GetDataPath` was always `node-N/data`. The guard against a second bootstrap and `HasJoined` used it too.
- **Fix.** It reads `data_directory`.
- **Test.** `test_copy_is_accepted_in_the_configured_data_directory`.
