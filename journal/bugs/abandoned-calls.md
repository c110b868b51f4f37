# An interrupted call went on during a later one

Found by the client tester, a model.

**Symptom.** After Ctrl-C, the next lookups sent 2,048 deletes for the first time. An interrupted `purge_trash` destroyed its tree
15 s later.

**Cause.** Only a batch knew that it was abandoned, and checked that between groups. Its queued calls, and the later steps of
other operations, stayed in the client, whose loop runs during any call.

**Fix.** All calls and control requests of an operation share one flag, which each callback passes on to what it starts. The
dispatcher fails the calls of abandoned operations before the loop runs again, and sends none that start later. Cancelled asyncio
tasks use the same flag.

**Test.** `test_python_interrupts.py`.

**Cost.** One reference count for each call of a blocking or Python client. An interrupted write is no longer retransmitted.
