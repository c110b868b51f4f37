# A blocking feed reader never got the changes of some shards

**Found** by a model as tester, with the manual's loop, 0.1 s of work for each batch and no fault. In 40 s, one or two of five shards delivered 0 to 2 of their 2,900 changes. Their buffers then wrapped, and the reader got `cursor_expired`.

**Cause.** A blocking client's loop does not run between calls. The next call restarted its idle sources in a timer of 0 ns, but a reply of a busy shard was already in the socket. It completed the call, which cancelled the timer.
A source whose reply was handled between two calls was thus never asked again.

**Fix.** No reply completes a call before its start has run. Scheduling the sources in `ReadChanges` itself would fix this trigger too, but a call with a timeout of 0 would still have two orders of events.

**Test.** `test_reader_that_works_between_its_calls_gets_the_changes_of_every_shard`.
