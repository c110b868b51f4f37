# A late probe reply stopped both processes of a node

Found by a model as tester of the [fix for duplicate nodes](duplicate-node.md).

**Symptom.** The original of a moved node was started while the moved one was stalled for over 240 ms. Both exited.

**Cause.** There were two decisions, and neither knew of the other. The original superseded the boot of the moved process, which exited when it learned of that. Its late echo of the probe then made the original exit too.

**Fix.** The refusal that starts a probe has the boots of the other process. The prober ignores the echo if it has superseded those since its start. It has then recovered as from an old disk, and is the one that stays.

**Test.** `LateProbeReplyStopsOnlyOneProcess`.
