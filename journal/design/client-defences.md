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
