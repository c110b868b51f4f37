# A test's set-up waited for a snapshot that a bulk load defers

**Found by.** A full CI run: `test_restart_with_a_limit_below_the_snapshots_is_refused` failed with "the node has written no large snapshot".

**Cause.** The set-up created files until a snapshot had 100 MiB. In that run, the first snapshot had 87 MiB. A bulk load defers the next one until the log has half the size of the state, as documented,
and these entries compress so well that 4M files did not reach that. So the test passed only if its first snapshot came late enough. The product was right.

**Fix.** The set-up creates 400,000 files, which make a snapshot of 127 MiB, and then updates one file until that exists. It needed 1,400 to 2,400 updates. The required size and all later assertions are unchanged.
