# Threads that shared a writer left an unreadable file

Found by the connector tester, a model, with a store that uploads at `close`.

**Cause.** Each thread's first write created an object, and `close` completed only the last one.

**Fix.** `write` holds the writer's lock.

**Test.** `test_threads_that_share_a_writer_fill_one_object`.

**Cost.** One uncontended lock for each write.
