# Raft failover

Targets: 100 ms after a kill, 400 ms after a pause, a partition or a stalled disk, and no election in a healthy cluster whose
machines have scheduling and sync delays of 50 ms or more.

- **Timeout.** 240 ms with 40 ms heartbeats. The usual random timeout in [T, 2T] would need T under 190 ms, and still splits
  votes. Each voter instead gets a fixed turn, 20 ms apart, rotated by group so that a failed node's leaderships spread.
- **Broken connection.** It clears leader stickiness and starts the turns at once. A false signal costs one rejected pre-vote.
- **Check-quorum** uses one timeout, not two. A leader that sends but cannot receive keeps its followers from campaigning, so the outage
  is its step-down time plus the stickiness. Its own pre-vote now ends the stickiness.
- **Late loop.** A tick that is 40 ms late suspends suspicion for 80 ms. Reading the sockets first is not enough, since
  nodes on one machine are descheduled together and the leader has then sent nothing.
- **Stalled disk.** The followers' syncs still form a majority, so clients see no stall and the handover need not be quick.
  It requires a follower that is ahead of the leader's disk; otherwise a slow shared disk would move every leadership.

Virtual time from the fault to the next leader's first commit, under load, 300 seeds each:

| Fault | Voters | Median | p99 | Worst |
| --- | --- | --- | --- | --- |
| Kill | 3 | 3.1 ms | 23.8 ms | 49.4 ms |
| Kill | 5 | 3.1 ms | 23.4 ms | 51.6 ms |
| Pause | 3 | 242.4 ms | 244.1 ms | 245.0 ms |
| Partition | 3 | 242.4 ms | 244.0 ms | 244.4 ms |

The slow kills fit one lost turn (20 ms) and one retry (40-80 ms), as when the first pre-vote reaches the other follower
before its own disconnection signal does.

## Leadership went to a node that was still replaying

Stalls after a kill grew during a long fault test, up to 684 ms. The history of one 184 ms stall and the logs showed that it
came after the restart: the controller gave the leadership back to a node whose log matched, but which took another 169 ms to
apply it. A follower with more than 1 MiB of unapplied entries now declines a transfer, and campaigns after the other voters.

## A shorter timeout where it is safe

A write waited at least 315 ms for a paused leader: 240 ms, and up to a third of that for the client's backoff. A fixed timeout of 120 ms would elect on hosts that stall for
100 to 300 ms, and each election doubles the load of one node. Faster heartbeats would double the idle traffic. So a follower uses 150 ms only after 30 s in which no two
messages of its leader were 60 ms apart, and its node measured no round trip above 5 ms. A leader that receives nothing still steps down after 240 ms.

A first version used 120 ms, so the first stall of 100 ms caused an election. It also added eight current round trips instead. That value is the least of the groups in the last read round, and is near zero for a group that has hardly read, so
it caused a needless election in the simulator.

On 142 servers, one host stalled twice in 2 s and lost its shard. The controller returned the leadership 0.7 s later, while the backlog was still draining, and writes took up to 2.8 s.
It now waits 3 s. Some handovers for a stalled disk probably came from stalls of the whole host, so a late loop now suspends that suspicion too.
