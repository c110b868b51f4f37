# `--bootstrap` on a configured host started a second cluster

- **Found by** a model as tester, on real processes.
- **How it showed.** After `host configure --seed A --seed B --seed C`, `host start --bootstrap` on C succeeded while A and B served. C answered `not_found` for an acknowledged file.
- **Cause.** `CheckBootstrapIsFirst` read only the command's options, and an existing node needs none.
- **Fix.** It takes the seeds, the credentials and the address from the `node.toml` of node 1, if that exists. Seeds on the command line are checked as well.
- **Test.** `test_bootstrap_checks_the_seeds_of_a_configured_host`.
