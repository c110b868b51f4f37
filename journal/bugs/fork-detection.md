# A child with its parent's process id kept the parent's identity

Found by the client tester, a model.

**Symptom.** Process 1 forked into a new PID namespace. The parent's create returned the child's entry, and created nothing.

**Cause.** Four places detected a fork with `getpid`.

**Fix.** They compare a counter that `pthread_atfork` raises.

**Test.** `test_child_with_the_process_id_of_its_parent_has_its_own_identity`.

**Cost.** A raw `clone` goes unnoticed, as it does for the C library.
