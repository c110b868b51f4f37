# A forked child corrupted the object that its parent was writing

Found by the client tester, a model.

**Symptom.** With a store that buffers, the file had its first bytes twice after a child exited normally.

**Cause.** The finalizer of the store's file flushed the inherited buffer. Only the writer for local files guarded against that.

**Fix.** A child takes a reference to each open object writer that it never releases, so none is finalized there. That covers
stores that users implement too.

**Test.** `test_exit_of_a_forked_child_does_not_flush_the_object`.

**Cost.** A child keeps those descriptors until it exits.
