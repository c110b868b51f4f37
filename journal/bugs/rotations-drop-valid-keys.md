# The third routine rotation refused recent tickets

**Found by** the membership tester, a model.

**Symptoms.** After three runs of `rotate-ticket-keys`, a ticket that was 18 s old was refused.

**Cause.** The cluster kept at most three keys.

**Fix.** Each key stays until its successor is 9 hours old. A routine rotation is refused while 16 keys are valid.

**Test.** `RevocationTest.RoutineRotationsDropNoRecentKey`.

**Cost.** None measured.
