# An interrupted close deleted the object of a live file

Found by the client tester, a model.

**Symptom.** A signal handler raised `TimeoutError` while `close` waited. The create was applied, and the writer deleted its
object.

**Cause.** The writer took every `OSError` but `OutcomeUnknownError` for a refusal. A handler can raise any type, and a malformed
reply proves nothing either.

**Fix.** `create_error` marks the errors that prove a refusal, and only those let the writer delete, or let it and `mv` try again.
The native module removes the mark from an exception that a handler raised, since the handler may have called the client itself.

**Test.** `test_interrupted_close_keeps_its_object`.

**Cost.** An interrupted close that was not applied leaks its object.
