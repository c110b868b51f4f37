# A leader of more than three voters stepped down after 0.5 s without a quorum

Found by a model's review.

**Symptom.** With two of five replicas killed and one follower paused, the leader stepped down after 0.46 to 0.51 s. With three replicas it waits 1.9 s, since an election needs the same follower. A group of three has four voters during some moves.

**Cause.** Of more than three voters, a rolled-back one can end its recovery without the leader, and complete a quorum for a term that the others have left. So such a leader took each outage for a possible rollback.

**Fix.** A rollback needs a restart, and each packet names its sender's boot. The leader now steps down if a voter's boot is new during the outage, or less than 1 s before it is detected, and does so before it handles that packet. A leader that was itself paused steps down as before.

That alone was unsafe. The restarted voter drops its term skip once it has heard a leader for 0.5 s, which a leader that receives nothing now outlasts. So the leader skips terms too.

**Cost.** One hash lookup for each packet. The rule has no new test of four voters.

**Tests.** `LeaderWithoutASpareVoterOutlastsThePauseOfAFollower` fails without the fix. `LeaderThatReceivesNothingSkipsTheTermOfTheWitness` fails without the leader's skip, and it and `PartitionedLeaderSkipsTheTermOfTheWitness` fail without the check of boots.
