# The blocks of a failed snapshot transfer blocked a rebuild for a minute

**Found by** a model as tester of `snapshot-reception-beside-a-replay.md`. The bug is older than that fix.

**How it showed.** An empty node with a limit of 128 MiB was loading a snapshot of 65 MiB when its sender restarted. It refused the new leader's slightly larger offers for lack of memory, and had its state after 65 s instead of 0.5 s.

**Cause.** The loaded blocks are resident, but belong to no state, so they lower the memory for states. Only an accepted offer or the timeout of 60 s ended their reception, and they kept each offer from being accepted.

**Fix.** An offer that is refused for memory cancels a reception with a loader if no block has arrived for 2 s. An accepted offer would replace it at that time too. The next measurement then admits the following offer.

A second tester made the trigger reliable by pausing the receiver during 3,000 creates: 61 s and 239 refusals before, and 2.8 to 5.9 s with one or two refusals in six runs after. Our own first three runs had no refusal, and so showed nothing.

**Cost.** If the former sender was only paused, its transfer is lost. If the state has outgrown the node meanwhile, a damaged snapshot file then stays unrepaired until the node has more memory.

**Test.** `SnapshotReceptionTest.StalledReceptionFreesItsMemoryForARefusedOffer`.
