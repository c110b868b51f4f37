# `admin drain` trusted the status of a cut-off node

**Found by** the membership tester and the history tester, both models. The command exited with 0 while the node had all its replicas, or said that it had never joined.

**Cause.** It polled the status of any seed, and a node that was missing from a stale map had no replicas.

**Fix.** The controller's leader answers both questions, after a commit. The command also fails if the drain is cancelled.

**Tests.** `tests/cluster/operations/test_node_membership.py`. **Cost.** Five empty entries a second in the controller's log while the command waits.
