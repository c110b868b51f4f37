# A rebased publication dropped its object's `flock`

**Found by.** A model as tester.

**Symptom.** A mount that was suspended in `close` after a conflict published an object that the collector had freed.

**Cause.** The draft of a rebased merge or truncation was a local variable, so its file was closed before the update.

**Fix.** The publication owns that draft.

**Tests.** `RebasedPublicationLocksItsObjectUntilTheUpdate`.
