# A dead and a starved replica left a shard without a leader

**Found by** the overload tester, a model, after [run C4](collapse.md) had shown it on 142 servers. Under hot lookups no create succeeded for 25 s, and each leadership lasted 245 ms.

**Cause.** A leader stepped down after 240 ms without a quorum. The only live follower needed longer than that for each reply, and the next election needed the same follower.

**Fix.** If the last quorum had no spare voter, the leader waits eight times as long. No promise depends on this timeout: reads and commits need their own quorum.
Shedding the follower's reads was not tried, because even dropping them keeps a starved process runnable.

**Test.** `LeaderWithADeadAndAStarvedFollowerKeepsCommitting`. Without the fix it has 22 elections in 10 s, and no commit.

**Cost.** After a second fault, a shard reports a leader for 1.9 s instead of 0.24 s. If that fault only blocks messages to the leader, and the first only cut it from one
follower, the failover takes as long.
