# A recovery purged a tree whose restore it had lost

Found by the tools tester, a model. A tree was restored from the trash while the later survivor was down. `recover-shard` ran over 24 hours after the removal. The tree was
back in the trash, and was purged before the command returned, so the collector freed its data.

## Cause

The recovery kept the survivor's timestamps of the trash.

## Fix

The first entry of the new incarnation clears them, and the next leader dates all trees again, as after an upgrade. A new flag of that entry selects this, so older
entries replay as before. `TreeWhoseRestoreWasLostStaysInTheTrashForAnotherDay` in `tests/simulation/scenarios/lost_majority_test.cc` shows it.

## Cost

The trash of a recovered shard stays up to a day longer. A shortage of memory can still purge such a tree, like any other.
