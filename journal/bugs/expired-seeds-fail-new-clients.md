# Two expired seeds of three failed new clients

- **Found by** a model as tester, on real processes.
- **How it showed.** A third of new clients got `permission_denied`, although the third seed and every shard served.
- **Cause.** `ControlCaller::RecordRejection` counted a node that the client had refused as one that had refused the client, and a majority of those is final.
- **Fix.** A node's expired or revoked certificate does not count toward that majority. It is final only if every known node has failed the authentication. A timeout names it.
- **Cost.** With all seeds either expired or down, a call now fails at its timeout, and not at once.
- **Test.** `test_majority_of_expired_seeds_does_not_hide_a_healthy_one`.
