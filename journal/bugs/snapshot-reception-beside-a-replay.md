# A restarted replica held a received snapshot and its replayed log at once

**Found by** CI: `test_outgrown_follower` measured 132 MiB on a node with a limit of 128. The test had passed in many earlier runs.

**How it showed.** The peak after the restart had two modes. In 84 runs beside busy cores it was 112 to 115 MiB, except for eight runs with 125 to 135, of which three failed.
With a log line for each memory measurement, five of five high peaks had `event=receiving_snapshot` within 8 ms of the node's start. The resident size then grew by 19 MiB while no state did.

**Cause.** A replica that has applied nothing loads a snapshot's blocks as they arrive, because it has no state to free first. A restarted replica without a snapshot file has applied nothing either, until its first read
of the log ends. If the leader's offer came in that time, the replay built one state and the reception another. The node reserves only the larger of the two, so it exceeded its limit by the smaller.
A new replica could do the same if a later leader still had the whole log.

**Fix.** The first applied command cancels a reception that has a loader. The sender offers its snapshot again after one election timeout, and the replica then stores it, frees its state, and loads the file.

| Option | Result |
| --- | --- |
| Cancel at the first command | Chosen. It covers both cases, and uses the cancellation that a new offer already causes. In 144 runs the peak was 110 to 113 MiB, also in the nine with such an early offer |
| No loader if the log has entries | Not built: it misses the entries that arrive during the transfer |
| Apply nothing during such a reception | Not built: if the sender dies and this replica is elected, the shard waits for the reception's timeout of 250 election timeouts |
| Drop only the loader, and keep the file | Not built: the background thread owns the loader, and the last block may already be queued |

**Cost.** Such a transfer starts again, once.

**Tests.** `CheckedMachine` now reports a loader that is installed over a state with commands. Without the fix, that fails `SnapshotReceptionTest` and 12 seeds of `RandomFaultsTest`, which had reached the case all along.
`test_outgrown_follower` is unchanged.
