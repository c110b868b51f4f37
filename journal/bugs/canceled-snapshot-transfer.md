# A follower never caught up after a canceled snapshot transfer

**Problem.** Two of 180 seeds of the combination simulator never settled. In both, one follower of the controller answered its leader, and lagged for minutes.

**Cause.** A leader cancels a transfer when the follower has been silent for 40 election timeouts. That left the follower marked as receiving a snapshot, so the
leader started no other transfer in its term. The group then had no spare replica. The code is the same in 0.2.0. The only test of an outage during a
transfer cut the bulk connection alone, so the follower never fell silent.

**Fix.** A canceled transfer ends like a failed one. `SnapshotTransferStartsAgainAfterALongPauseOfTheFollower` fails without that.

**Wrong guesses.** Both seeds had a bad network, so we first suspected the new datagram copies on lossy links, and then a stale report. Printing the leader's
progress record showed the flag. What the seeds had in common was a skip of the simulated time.
