# Python crashed at exit while daemon threads used the client

Found by the client tester, a model.

**Symptom.** SIGSEGV in 14 of 15 runs with `delete_many`, and SIGABRT with threads that waited.

**Cause.** CPython ends a daemon thread by unwinding its stack when it asks for the GIL. Python code that the module calls does
that too, and the unwinding then released objects without the GIL. The signal check also asked CPython for a thread state that it
had forgotten.

**Fix.** Calls into Python go through `CallInterpreter`, which lets such a thread sleep. The module keeps the thread state itself.

**Other options.** Stopping other threads from an `atexit` function would cover those, but deadlocks a later `atexit` function
that joins one of them.

**Test.** `test_interpreter_exits_while_the_module_runs_python_code`.

**Cost.** None. A finalizer that an allocation triggers, or a location of a sequence class written in Python, still runs
unguarded.
