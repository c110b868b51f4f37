# An `AsyncClient` that two event loops shared could hang

Found by the client tester, a model.

**Symptom.** Most overlapping calls raised `RuntimeError`, but one stayed pending beyond its timeout.

**Cause.** A second thread could pass the check of the loop before the first had recorded its call. One loop then waited without a reader.

**Fix.** A lock covers the check and the registration, and their removal.

**Test.** `test_asyncio_client_refuses_a_second_loop_while_the_first_starts_a_call`.

**Cost.** Each asynchronous call takes an uncontended lock twice.
