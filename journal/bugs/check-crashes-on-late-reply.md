# `admin check` crashed on a late reply

**Found by** a tester of the fixes, a model: SIGSEGV when a node paused during its audit, and resumed just after the timeout.

**Cause.** The comparison of diverged replicas clears a replica's failure. The reply to a request that this failure had already completed was then completed again.

**Fix.** A reply without a pending request is ignored.

**Test.** `tests/cluster/operations/test_check_late_reply.py`. It needs a second paused node, without which the comparison ends before the audit. **Cost.** None.
