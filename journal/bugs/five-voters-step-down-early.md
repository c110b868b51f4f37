# A leader of more than three voters stepped down after 0.5 s without a quorum

**Found by** a model's review.

**Symptom.** With two of five replicas killed and one follower paused, the leader stepped down after 0.46 to 0.51 s. With three replicas it waits 1.9 s, since an election needs the same follower. A group of three has four voters during some moves.

**Cause.** Of more than three voters, a rolled-back one can end its recovery without the leader, and complete a quorum for a term that the others have left. So such a leader took each outage for a possible rollback.

| Attempt | Result |
| --- | --- |
| Step down early only if a voter's boot is new, which each packet names | Unsafe. The restarted voter drops its term skip once it has heard a leader for 0.5 s, which a leader that receives nothing now outlasts |
| The leader also skips terms when it sees the new boot | Built, and undone. A leader behind a one-way partition never sees that boot, and steps down after 1.9 s without a skip. A model as tester showed it on real processes: no skip in 6 of 6 runs, and one fork unreported. Without the change, 3 of 3 skipped |
| The first, and the leader sends no append to a silent follower | Kept |

The second attempt's own test healed the partition after 800 ms, before the leader stepped down, and so missed it.

**Fix.** After 480 ms without a quorum, such a leader *mutes* each follower from which it has had no message for 240 ms. To a voter that has restarted unseen, that is the same as if the leader had stepped down, so it keeps its skip. Any message ends the muting,
unless it names a new boot: then the leader steps down before it handles that message. It also steps down if it has seen a new boot shortly before, or if it was paused itself. No message has changed, so followers of 0.3.0 behave alike.

**Tests.** `LeaderWithoutASpareVoterOutlastsAPauseOfAFollower`. Without the muting, both `LeaderThat*ReceivesNothing*` fail, and without the check of boots, `RestartedVotersThatReachOnlyTheLeader*`.

**Remaining.** A pause of the leader itself for 480 ms still costs an election. By reasoning, a message of a voter's former boot that the network delays for over 480 ms, while it drops all of the new boot, would end the muting for 240 ms.
