# A writer ignored what the callbacks of an `ExitStack` did

Found by a connector tester, a model.

**Symptom.** A text wrapper's exit discarded its file, and raised an exception that the stack had suppressed. Conversely, it stored the file
after a callback had raised.

**Cause.** The writer read the state of the `with` statement around the stack.

**Fix.** It reads the exception that the stack is passing on, from the stack's frame.

**Test.** `test_exit_stack_decides_by_its_current_exception`.

**Cost.** Each `open` and `close` walks the call stack. The fix depends on the names of two local variables of `contextlib`.
