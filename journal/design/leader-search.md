# One probe for a shard without a leader

The problem is in [the bug's entry](../bugs/leaderless-writes-poll.md).

## Options

| Option | Result |
| --- | --- |
| A token for each repeated attempt (a prototype) | 380 datagrams/s for 125 writes/s: each call still tries each replica |
| The newest write probes, at an interval (a prototype) | 3 datagrams/s. But each probe puts a further write in doubt, and knows nothing of the replicas that the last one tried |
| **One write stays the probe until it ends** | It uses the existing choice of replicas, hints and forwarding. Chosen |
| The same for reads | Rejected by reading: without a leader, a shard refuses only the reads that an unapplied write changes. One such probe would block all others |

A client of a large cluster has at most one write at a shard, so one probe for each shard alone gains nothing there. The probe
therefore takes tokens from the upper half of the budget while its interval is short, and otherwise waits 125 to 400 ms.
`LeaderNotifier` ends the wait.

## Gains and costs, in the simulator

| | Before | After |
| --- | --- | --- |
| Attempts for each write, 125/s, replicas cut off from each other | 58.7 | 0.03 |
| Attempts for each write, two replicas killed | 23.7 | below 0.5 |
| Attempts for each lookup, two replicas killed | 20.9 | 4.8 |
| Longest write after each of 8 kills of the leader, 1 client, ms | 7 8 7 7 9 6 6 6 | 7 10 10 6 6 26 7 6 |
| The same, 200 clients | 8 8 8 6 10 27 6 6 | 7 8 7 28 8 27 6 8 |
| After each of 8 pauses, 1 client | 246 153 157 157 156 148 158 157 | 246 155 152 159 153 157 159 158 |
| The same, 200 clients | 244 154 156 149 151 156 156 151 | The same |

The values near 27 ms occur with both versions, and match one `campaign_stagger`. If a notification is lost, a write can now wait
400 ms for the next probe. Before, it waited a quarter of its age. The search alone does not end a collapse on congested links.

## What failed

- **Redirected writes wait for a free slot of the window.** First attempts took each slot that a redirect freed, so the redirected
  ones starved: 59 writes timed out in `OnlyManyHostsMoveTheLeader`. They now keep their slots, which bounds them just as well.
- **A new leader's backlog starts with a closed window,** like any other. With syncs of 1 s, its slow start outlasted the calls: 12 to
  30 writes failed in `ShardsServeWithASlowHostBesideADeadOne` and its sibling. The window now opens to 128.
- **A call that follows a hint waits for the send interval too.** The p99 of writes in `ReplicasShareTheRedirectsOfManyClients` rose to
  202 ms, above its limit of 200. That exemption stays. It adds one frame to an attempt that has obeyed the interval.

The other exemptions of the review stay too: those for a lack of space, for relays, for the end of an outage and for dependent calls.
Each has a bound of its own, and none is reached by a refusal.
