# Two threads of a forked child each opened a connection

Found by a tester of the fixes, a model.

**Symptom.** A lookup with `max_staleness` missed the client's own write, in 20 to 87 of 100 children.

**Cause.** Since opening releases the GIL for Ctrl-C, both threads opened one. The write used the connection that was then
replaced.

**Fix.** The second thread takes the connection of the first.

**Test.** `test_threads_of_a_forked_child_share_one_connection`.

**Cost.** None.
