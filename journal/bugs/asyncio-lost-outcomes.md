# Ctrl-C made asyncio operations hang

Found by the client tester, a model.

**Symptom.** Up to 430 of 500 lookups never ended after a `KeyboardInterrupt`.

**Cause.** The outcomes that had been taken from the backend were in a local list.

**Fix.** The backend appends them to a queue of the connection, and an interrupted delivery is scheduled again.

**Test.** `test_interrupt_of_the_asyncio_loop_loses_no_outcome`.

**Cost.** None.
