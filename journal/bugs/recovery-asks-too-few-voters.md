# A restored replica ended its recovery without asking a voter

**Found by** the random Raft runs, once they damaged several disks in turn: in 1 of 1,500 seeds, a follower confirmed a read from a log that lacked a committed command.

**Cause.** A recovering replica asks the voters that come with the newest position that it hears of. A vote floor from a leader's confirmation named only that leader. So while its holder still lagged, and the leader's own disk
was restored, the leader had only itself to ask. It adopted that floor, which was below the entries that it had since committed with the third voter. The two could then have elected a leader without them.

**Fix.** The confirmation carries the leader's voters.

**Test.** `ConsensusTest.VoteFloorFromTheLeaderDoesNotHideAVoterFromItsRecovery`.

**Not bugs.** Two other seeds ended without a leader. The run had restored the leader's disk while another restored replica still lacked the uncommitted entries of its floor, so no copy of those remained. The run now waits for them.

**Cost.** None.
