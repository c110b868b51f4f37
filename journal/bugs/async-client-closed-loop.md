# An `AsyncClient` refused all calls after its loop closed with a pending one

**Found by** the client tester, a model.

**Symptom.** Each call on a later loop raised "pending operations on another event loop".

**Cause.** A closed loop never resumes its tasks, so their futures stayed registered.

**Fix.** The first call on another loop cancels the operations of a closed one.

**Test.** `test_asyncio_client_survives_a_loop_that_closed_with_a_pending_call`.

**Cost.** None.
