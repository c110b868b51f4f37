# Unhealthy hosts

**The problem.** Any report reset a node's replacement timer. So a host that flapped, lost packets or synced slowly kept its replicas, and the next ordinary failure stopped its shards.

All figures are from 16 nodes on 8 hosts in 4 racks (network namespaces on four cores that also compiled), under `peak` at 8,000 operations/s. Each is one run, unless it has several values.

| Fault | 0.2.0: failed requests | Now |
| --- | --- | --- |
| Cut off for 15 s of each 15.5 s; another host dies after 64 s | 20,680; 38,069 | 0. The host was empty by then |
| 30% loss; another host dies 6 s later | 1,590; 0; 5 | 0; longest lookup 354 ms, write 734 ms. The rebuild began 0.9 s after the power loss |
| Syncs of 1 to 2 s; another host dies 30 s later | 281; 310 | 0. The slow host was empty by then |
| Syncs of 2.4 s; another host dies 6 s later | Not run | No lookup (longest 350 ms), and 25 writes. Three shards served writes again after 4.8, 4.8 and 8.4 s |

## Who judges

| Option | Verdict |
| --- | --- |
| Leaders report the part of the time in which each follower was current | The first plan. A lossy leader sees all its followers as late, so the controller would have to attribute bad links in a graph. It says nothing of the cause, and the evidence ends with the last replica |
| The controller alone moves leaderships | A report takes up to 1 s in a large cluster, travels over the bad link, and the controller's leader may be on the bad host |
| Each node scores itself, and asks its peers whether they are well | Chosen. Its network is as good as the link to its best peer, so dead or lossy peers do not count against it. A healthy node sends no probe |

The controller adds up the time of such faults and of outages, until a node has had neither for 30 s. An outage counts for at most 5 s, so a restart or two mean nothing, and a dead host is replaced as before.

## Why a general overload moves nothing

1. A fault counts only if most peers have had none for 5 s. For a lack of CPU time, they must also get half of the time that they ask for.
2. Late timers do not count while the process uses half a core. That is its own load.
3. No node is judged while over a third have faults.
4. In a cluster on one host, no replica moves for its disk or CPU, since every destination shares them.
5. One host is emptied at a time.

This replaces a detector of starved leaders, whose one threshold served for handing over and for declining. On shared cores it passed leaderships to followers just above that threshold: 92 episodes in one bulk load.

## Wrong guesses

- **One flag for all faults of a peer.** On the shared cores every peer was a little short of CPU time, so a host with 1.2 s syncs was reported as a general overload. That shortage now excuses only a lack of CPU time.
- **Equal weight for each lost probe.** The best of six random walks rises slowly, and a lossy host still led after 3 s in one of two seeds. A loss now counts 1.5 times.
- **A node that hears nobody needs no rule.** On its return it accepted a leadership before its first probe was answered. It now declines while it is isolated.
- **Lost probes are the node's own fault once a peer answers again.** The survivor of two restarted peers handed over its shards. A reply now says that its sender has just started.

## Serving beside a dead host

A candidate's timeout allowed only for its own disk, so each new term needed another sync of the slow voter. Sending the voter's latency would have needed a message that precedes its sync. Instead the candidate keeps
counting the votes of its term during the next pre-vote, which the slow voter answers only after its vote. That needs no timeout, and one term. With syncs of 1.2 s, three shards had a leader after 5 s in place of 11 to 14 s, and no lookup
took over 316 ms, since a follower now confirms reads with a leader whose first entry is not committed yet.

At 30% loss, TCP stalls for seconds, and its connection closes after 700 ms, with the keys of the datagrams. Raft now sends each small message as three datagrams on such a link, and the keys outlive a connection that timed out.
The two were not measured apart. A run with neither in effect failed 2,198 requests.

## Among peers that lack CPU time

A peer with a fault of any kind excused every fault. So a lossy or slow host kept its leaderships while the others were starved. A peer's lack of CPU time now excuses only a lack of CPU time.

That alone was wrong. With peers that paused for 450 ms at a time, the one healthy host counted their late replies as its own packet loss, and declared a local fault. A late reply from a peer that
lacks CPU time now clears the score of that link. `LateRepliesOfStarvedHostsAreNoLocalPacketLoss` fails without that.

## A slow log waits for the next step

A busy log starts its next commit as the last one ends. The answer to that commit, such as the new leader's first entry after a vote, arrives a millisecond later, and so always waits for two commits.
After a commit of 500 ms or more, the log now waits 30 ms, which costs at most 6% of its rate. A failover through it takes four commits in place of six.

The slowest write beside a dead host, simulated with four seeds. The simulated disk also takes a whole sync's time for each measurement of its free space, which it does once a second.

| Latency of the disk | Before | After |
| --- | --- | --- |
| 0.6 s | 4.7 to 5.2 s | 3.0 to 3.6 s |
| 1 s, where the measurement fell between all commits | 7.5 to 8.1 s | The same |
| 1.15 s | 11 to 34 writes timed out | 7.1 to 7.8 s |
| 2.2 s | 74 to 186 timed out | 27 to 85, in three seeds |

## A repair that chose the dead host

With 30 seeds in place of 2, the tests beside a dead host failed in 9 of 90 runs. The two nodes of that host were marked down one check apart, and the early repair of the first chose the second. That move then waited for
its timeout of 20 s. A destination that is down now counts as stalled at once.

## What remains

- The copies of datagrams need the same verdict as a handover. With four busy processes on the nodes' four cores, 245 requests failed. That run preceded the change for starved peers.
- Entries above 1,180 bytes, calls and reports still use TCP on a lossy link.
- A repaired host cannot be declared healthy by a command, and an emptied one with a slow disk is tried again every 10 minutes.
- Syncs of over about 2.4 s still outlast the default timeout of a write, since the only majority needs four of them.
- A node of 0.2.0 does not report that it declines transfers. The rolling upgrade stayed unsettled for 120 s in one run beside four busy processes, and passed twice without them.
- A shard's rebuild starts only once it has a leader again.
- While a host is down, a few lookups still take 210 ms. By reading, the client refuses a hedge if the only other replica counts as slow.
- The test of random rollbacks failed for 2 of 48 seeds before this work, and for 5 of 48 after it. One cause was a forked leader that followed the intact map's targets, and so recruited intact nodes; that is fixed.
  In the one other seed that was read, the controller moved intact replicas onto nodes with a forked map. No node had a fault in the three that were searched for one.
