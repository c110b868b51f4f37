# A leader lease gave stale reads

**Found by** the tester of the documented caveats, a model. With `leader_leases`, 6 of 15 lookups were stale after a pause in which the leader's monotonic clock stood still.

**Cause.** A lease assumes that the leader notices the passage of time.

**Fix.** Leases are removed, and the key is accepted and ignored. Checking the wall clock too would pass the tester's script, but a paused
virtual machine can stop both clocks.

**Test.** `test_leader_confirms_every_read_despite_the_obsolete_lease_key`. The two tests of leases are deleted, and the random Raft runs no longer draw the option.

**Cost.** A cluster that had set the key pays one round trip for each batch of reads, like any other; see read-confirmation.md.
