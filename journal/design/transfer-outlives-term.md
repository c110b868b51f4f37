# A snapshot transfer outlives its term

**Problem.** [Each change of leader restarted a rebuild](../bugs/leader-change-restarts-transfer.md). If leaders change more often than one transfer takes, the shard never gets its replica back.

| Option | Result |
| --- | --- |
| No handover by choice during a transfer | Taken. It would have prevented 13 of the 17 observed restarts, but not the four that followed elections |
| Continue when the same node is elected again | Taken, but not enough. With two voters left, the other one wins about as often, and its header cancelled the reception |
| The former leader finishes | Taken. In the simulator, a transfer of 20 s ends despite an election every 0.5 s. Before, it never ended |
| The new leader resumes at the receiver's block | Not built. Two replicas have neither the same pinned index nor the same blocks |

**The receiver decides.** Only it sees both senders. The header names the base of the leader's log, in a field that 0.3.0 sends as 0 and ignores. The receiver keeps a reception that has had a block in the last 2 s and reaches that base.
It does not answer the offer then. A rejection would make the leader pin its state and log a line four times a second. Once the state is installed, the repeated offer is rejected as redundant; otherwise it could arrive before the next heartbeat, and start a second transfer.

**The leader refuses the handover, and not the controller.** A rule of "no handover with a learner" in the controller would fix the leadership for as long as a learner is dead or lacks memory. The leader knows whether it is sending, also to a voter.
The controller keeps asking with its backoff, and resets that when the learner is gone. The balancer does use the learner, since it would otherwise count a refused handover as relief.

**Safety.** A snapshot holds committed state only, and replicas without a leader already sent snapshots. Two things are new. The sender's term may rise during a transfer, so the receiver compares the header's history with its own commits at each block, and not only at the first.
And a header that was not acknowledged is dropped at a change of leader, since its repetition would cancel the new leader's transfer on a receiver of 0.3.0.

**Costs.**

- If the sender dies, the new leader's transfer starts up to 2 s later than before.
- Until the transfer ends, both the former and the new leader pin their states, under the usual memory limit.
- A node that leads too many shards keeps one for the length of its transfer. After a transfer to a voter, the return of a preferred leader can take as long again, and at most 60 s.
- A former leader with a slow link keeps the transfer, unless its node has a fault for 10 s.

**What still restarts.** A transfer whose new leader has compacted its log past the snapshot: followers do not know of the transfer, and keep no entries for it. That takes an election or a fault, and a snapshot of that follower during the transfer.
