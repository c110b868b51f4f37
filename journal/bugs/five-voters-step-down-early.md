# A leader of more than three voters stepped down after 0.5 s without a quorum

**Open.** Found by a model's review.

**Symptom.** With two of five replicas killed and one follower paused, the leader stepped down after 0.46 to 0.51 s. With three replicas it waits 1.9 s, since an election needs the same follower. A group of three has four voters during some moves.

**Cause.** Of more than three voters, a rolled-back one can end its recovery without the leader, and complete a quorum for a term that the others have left. So such a leader took each outage for a possible rollback.

| Attempt | Result |
| --- | --- |
| Step down early only if a voter's boot is new, which each packet names | Unsafe. The restarted voter drops its term skip once it has heard a leader for 0.5 s, which a leader that receives nothing now outlasts |
| The leader also skips terms when it sees the new boot | Built, and undone. A leader behind a one-way partition never sees that boot, and steps down after 1.9 s without a skip. A model as tester showed it on real processes: no skip in 6 of 6 runs, and one fork unreported. Without the change, 3 of 3 skipped |

The second attempt's own test healed the partition after 800 ms, before the leader stepped down, and so missed it. A next attempt could let the restarted voter keep its skip until a leader has acknowledged its boot.

**Tests.** `KnownIssueLeaderWithoutASpareVoterStepsDownEarly` is the expected failure. `LeaderThatReceivesNothingSkipsTheTermOfTheWitness` now waits 2.5 s, and fails with the second attempt.
