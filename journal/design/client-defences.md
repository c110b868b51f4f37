# The client's defences stay, and its CPU is mostly the kernel's

**Goal.** One timeout, one budget and one health record for each node; a quarter fewer constants; 13 µs of generator CPU for each operation instead of 18. **None of these was reached.**

## Deletions

[client-defences.patch](client-defences.patch) has each as a switch in the environment. Each ran against the client's unit tests and 45 simulated tests of overload, hot reads and pauses, with the
[queue trigger](hot-read-start.md). Each failed there, so none was run on real nodes. Times are in ms.

| Deleted | Result |
| --- | --- |
| `SlowNodes` | One queued node near capacity: lookup p99 71 to 116, against 6. Without the queue trigger, 256 against 16. The slowest lookup of a hot start takes 209, with a limit of 100 |
| Send intervals of lookups | Two seconds after three times the capacity, the p99 is 30, with a limit of 3.6 |
| Both | One queued node: p99 74 to 91 |
| Plans without relays | A general surge starts relays † |
| The hedge budget, for the top of the retry budget | A paused shard takes the tokens, so a lookup of another waits for 211 instead of 13 |
| The second set of round-trip estimators | One overloaded shard delays another's hedge to 310, and a write's retry to 215 |
| The p99 as the first timeout | The p99 after an overload is 4.9, with a limit of 3.6 † |
| The rule that no hedge goes to a slow node | That p99 is 460, and was 4.0 on an earlier base † |

† Weak evidence. The queue trigger still started false plans in general surges, and [after overloads](hot-read-start.md#false-plans-after-a-general-overload). Repeat these three first.

A plan cannot yet replace `SlowNodes`, because it moves only what fills a typical follower to 90%, and then waits 500 ms. The clients' marks are a feedback loop that goes on until the queue is gone. To delete them,
a plan needs such a loop too. Each change of a plan must reach every client, so it can change only a few times a second.

### Repeated after those false plans had ended

With all four deleted, the 859 scenarios passed. The first two also ran with four seeds each of a network with stalls, one hot shard near capacity, and a general surge.

| Deleted | Result | Decision |
| --- | --- | --- |
| The p99 as the first timeout | The same latencies, but 4 to 7% more timeouts with stalls | It stays: it exists for real networks, where this was not run |
| The rule that no hedge goes to a slow node | No difference | Dropped for a second hedge only. Hedges add load at the start of a cycle of `peak`, which these runs do not show |
| Every third retry of a hot read goes to a replica | No test fails | It stays: without it, a read fails if the relays cannot reach the replicas |
| The adaptive threshold for reloading a scope | No test fails | It stays: no scenario has both a large table and many route changes |

So the number of constants did not fall.

### With the I/O thread, forwarded writes and notices of new leaders

The client, the runtime, `shard/serving`, the relays and the calls between nodes now have 497 `constexpr` constants and 34 `Timer` members, in 30,600 lines. By the same count, 0.2.0 had 427 and 29, in 25,100.
**So they grew by a sixth, and one of 37 ablations led to a deletion.** The guess that these three features had made many defences unnecessary was wrong: none of them takes read load off a node that has a queue.

The client's switches ran against its 108 unit tests. Those that passed, and the node's, ran in groups against 347 simulated tests, and then alone against those that their group failed. Times are in ms.

| Deleted | Result |
| --- | --- |
| Slow nodes | A lookup at the only overloaded replica takes 378 instead of under 1 |
| The second set of estimators | Another shard's hedge takes 310 instead of under 13 |
| Probes of a suspected node | Reads return to it only by a timeout: 11 instead of under 1 |
| The doubling timeout | 7 attempts at a silent shard, with a limit of 6 |
| 150 for a write at a follower; holding writes behind a late one | 2 timeouts instead of 1; 3 attempts instead of 1 |
| The hold of an outage's backlog | A write of the outage fails |
| Rerouting unsent calls | A write takes 767 instead of under 12 |
| Predicting the next hot shard | Only its own unit tests ran, and failed |
| The hedge through a relay; resending to new relays | The slowest lookup of a hot start takes 606; 212, with a limit of 100 |
| Write holds | A splitting shard gets writes from a client that knows of the split |
| Smaller pages after losses | Listings on a lossy link fail |
| The probe of dependent calls | 20 renames starve |
| The backlog credit | 43 requests fail after an outage of 8 s |
| The client's detection of an unreachable leader | A write takes 8,577 or fails |
| Node: the leader's delay at followers | A write to a moving subtree waits 572, which misses P4 |
| Node: dropping late redirects | Other writes have a p99 of 208 in a checkpoint's start, with a limit of 200 |
| Node: shedding lookups; no interval for costly frames | New batches after an overload have a p99 of 5,473; 230, with a limit of 100 |
| Node: notices of a new leader | A write ends 34 after the election, with a limit of 20 |

No test noticed the following. Most then ran in three simulated bursts of two seeds each, and some on three real nodes that shared a core.

| Deleted | Result | Decision |
| --- | --- | --- |
| A write's wait for a leader that a follower calls slow | Simulated overloads: 1.56 to 2.29 attempts, against 1.88 to 2.55. Real creates above the capacity: 1.06 to 1.21, against 1.09 to 1.28 | **Deleted.** The follower's send interval does the same |
| Two instead of seven lookups of an outage in a frame | Real `blip`: 1.53 attempts instead of 1.05 | Stays |
| Leaders that plans report as unresponsive | Lookup p99 with a lost node 8 and 16, against 5 and 6 | Stays |
| The longer timeout of overdue lookups | 1.94 attempts after an outage instead of 1.81; slightly lower latencies in an overload | Stays |
| Marking a node as slow before a timeout | Up to 2.75 attempts instead of 2.55 | Stays |
| The p99 as the first timeout | One seed had a lookup p99 of 2,354 instead of 666; the others did not differ | Stays |
| The later detection of an outage after an overload | No cost; 1.2 attempts instead of 1.8 in an outage near the capacity | Stays: on a real cluster of one core, [probes once took most of it](overload.md), which was not repeated |
| Resending writes at a new leader's first answer | No difference | Stays: no run had a client with thousands of writes in flight |
| Probes of a silent leader; followers' queries about forwarding; the suspension of long send intervals | No difference | Stay: the first and the last each fixed a failure in a few percent of the seeds, which two seeds cannot show |
| The pacing of overdue writes | No difference in the bursts; one test no longer builds its backlog | Stays |
| A single saved hedge; no first hedge to a slow node | [Faster failovers](../bugs/followers-refuse-reads-after-a-membership-change.md#lookups-without-a-hedge-token-still-take-210-ms) | Stay |
| Every third retry at a replica; the adaptive reload threshold | Not run further | Stay, as above |

## CPU

`perf` of one generator with 1,667 clients at 45,000/s of `peak`, 17.5 µs for each operation, on a busy host:

| Part | Share |
| --- | --- |
| `sendto`, with the delivery on loopback and the node's wake-up | 50% |
| `recvmmsg` | 9% |
| `epoll_pwait2` | 6% |
| The library and the generator; no symbol exceeds 1% | 19% |
| The cipher; other libraries | 4%; 5% |

A lookup makes one `sendto` and one `recvmmsg`, shares a poll, and starts no timer of its own. So even a library that cost nothing would take about 14 µs here. At full scale and in overload, the
library's share was 27%.

| Tried | Gain |
| --- | --- |
| `recvfrom` when one reply is expected | Receives fell from 6.5% to 5.8%, or 0.15 µs. Not kept: without the control message, two replies that receive offload has joined would be lost |

Not tried: prefetching the call and its queue before the receive (their symbols are 2% together), and `io_uring` for the sends of many sockets, which would help only a generator.
