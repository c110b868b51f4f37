# A delegated `TextIOWrapper.__exit__` published a failed block

**Found by** a tester of the Python fixes, a model.

**Symptom.** A program's `__exit__` passed its exception to `io.TextIOWrapper.__exit__`, and the partial file replaced the former one.

**Cause.** That method is written in C and has no frame, so its `close` looked like the program's own.

**Fix.** While a failed block exits, the writer reads from the caller's bytecode whether it last loaded `__exit__` or `close`.

**Test.** `test_delegated_exit_of_a_text_wrapper_keeps_the_former_file`.

**Cost.** `__exit__(None, None, None)` in that position also discards the file, and raises the block's exception.
