# The next request path: two threads a node, without forwarding

**Problem.** On 32 cores, 0.2.0 meets the SLO of `peak` up to about 450,000/s, where a bare UDP echo that confirms each batch with a peer holds 1,500,000/s.
Traces attributed about 45% of the gap to CPU for each operation, 30% to short overloads of one node, and 25% to cores that halt and resume late.

**Choice.** Give each node a state thread and an I/O thread. Keep the relays, and trigger them by the shard's own queue. Do not build forwarding now.
We expected the combination of both to win, and it did not. [io-thread.md](io-thread.md) describes the thread as it was built.

## Options

[request-path-prototypes.patch](request-path-prototypes.patch) applies to fcf0ff44, and has every option as a switch. Its `lab/compare.py` runs them.

| Option | Layout and variant | What it does |
| --- | --- | --- |
| Unchanged | `16x1` | fcf0ff44 |
| Forwarding | `16x1 epoll` | Above 40 queued reads, a node passes datagrams to the replica with the shortest queue. Clients choose replicas by price, and commits run in phase. No relays, read plans, slow nodes or send intervals of lookups |
| Threads | `8x2 minimal` | A second thread does the clients' system calls and cryptography |
| Combined | `8x2 combined` | Both, with a threshold of 80 |

All three prototypes also batch permanently, keep their cores awake, use a vector AES-GCM, and touch the generators' heap in advance.

## Results

One virtual machine with 32 AMD EPYC cores: 16 for nodes, 15 for generators, pinned and real-time. 25,000 clients, 10M entries, no profile-guided optimization.
Each option had three new clusters, in alternating order, and a cell lists those runs. Times are in ms. No answer was wrong. The echo held 1,500,000/s with a p99 of 1.0 to 1.5,
but of 3.3 before the first unchanged run, whose four `peak` windows are void (34 s of steal time). So is one of forwarding at 750,000/s.

| Measure | Unchanged | Forwarding | Threads | Combined |
| --- | --- | --- | --- | --- |
| `peak`, 600,000/s, 20 s: lookup p99 | 279, 66, 42 | 1.5, 1.4, 1.5 | 1.4, 1.5, 1.4 | 1.5, 1.4, 1.5 |
| Write p99 | 44, 9.4, 13 | 8.2, 7.1, 7.1 | 6.3, 5.7, 5.4 | 7.6, 7.6, 7.7 |
| Windows in the SLO, of 6 | 0 | 6 | 6 | 6 |
| `peak`, 750,000/s, 20 s: lookup p99 | 1,560, 342, 587 | 6,476, 18, 2.2 | 1.8, 2.7, 2.8 | 6.5, 1.7, 27 |
| Write p99 | 784, 62, 148 | 3,574, 11, 8.2 | 6.8, 8.5, 7.8 | 14, 7.2, 39 |
| Windows in the SLO; failed requests | 0; 0 | 1; **14,358** | 2; 0 | 1; 0 |
| `hot-read`, 600,000/s, 12 s: p99 of the start | 271, 262, 247 | 8,724, 7,751, 6,476 | 323, 259, 161 | 1,141, 1,141, 1,896 |
| Of one file | 1.9, 1.3, 1.4 | 6,342, 5,536, 4,245 | **312, 1.7, 255** | 1,535, 1,124, 1,619 |
| Of the moving subtree | 92, 21, 90 | 3,238, 2,600, 1,678 | 273, 7.4, 338 | 575, 252, 208 |
| `checkpoint`, 200,000/s beside as many, 6 s: slowest write | 616, 518, 647 | 241, 289, 147 | 58, 84, 125 | 136, 133, 157 |
| Ratio of the other paths' p99 | 2.7, 2.0, 2.3 | 2.2, 2.0, 2.1 | 2.9, 2.1, 3.4 | 4.7, 1.9, 5.8 |
| `isolation`, 200,000/s and an overload of 300,000/s, 9 s: lookup p99 of the target | 17, 14, 15 | 3,288, 3,305, 3,607 | 21, 21, 12 | 31, 29, 26 |
| Of shards on the same nodes | 2.9, 2.2, 2.3 | 3.0, 3.2, 3.5 | 5.0, 4.4, 1.9 | 2.0, 2.0, 2.1 |
| Of the others | 2.9, 2.2, 2.3 | 2.1, 2.2, 2.6 | 1.9, 1.7, 1.7 | 1.9, 1.8, 2.0 |
| `blip`, 420,000/s, a cut of 5 s: failed requests. All recover at once | 2, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| `node-fault`, 420,000/s, 5M entries, pause: lookup p99 | 1.4, 1.4, 1.7 | 1.2, 1.0, 1.0 | 65, 2.1, 2.2 † | 1.8, 1.5, 1.7 † |
| Slowest write | 171, 284, 168 | 180, 168, 162 | 288, 195, 187 † | 186, 165, 176 † |
| Kill: lookup p99 | 2.8, 2.1, 1.7 | 1.1, 1.1, 1.1 | No valid run | No valid run |
| Slowest write | 72, 46, 54 | 71, 56, 90 | | |

† On another machine, with 39, 8.5 and 7.2 s of steal time for threads, and 11, 5.7 and 3.6 s for the combination. The first attempt was invalid: `--pin-nodes` gives a node
one core, so 16 threads shared 8. That accident is a test of overload. Threads failed 487, 0 and 6,547 requests, and the combination 7.3M, 0.2M and 2.4M. The other five faults were not run.

Two further variants, on the same clusters:

- **Threads with no other switch** (`8x2 base`), at 600,000/s: lookup p99 1.5, 1.8 and 1.6, and 4 of 6 windows. A node takes 19.5 to 20.3 µs an operation, against 22.1 to 23.6 unchanged.
  So the threads give most of the gain. The prototypes of the table occupy all 16 cores with their idle threads, so their node CPU says nothing. Their generators take about 18 µs.
- **The combination with the relays and the client's defences**, on `hot-read`: p99 4.5, 554 and 1,871 for one file, and 89, 54 and 258 for the subtree.

## Reasons

- Threads equal the combination at 600,000/s, are steadier at 750,000/s, and are better on `checkpoint` and `hot-read`. Three runs cannot prove the small differences, but `peak` shows no gain from forwarding.
- Both options with forwarding collapse beyond their capacity. They also lack the client's defences, and these runs do not separate the two causes.
- Threads change no message. Forwarding needs a feature version, authenticated source addresses, and replies through the first node for firewalls, which the prototype does not pay for.
- Forwarding is better beside a paused node and for the neighbours of an overloaded shard. Reconsider it if the scheduler cannot close those gaps.

## Earlier experiments

| Experiment | Result |
| --- | --- |
| Three or four threads a node | The state thread saturates, at 0.3 cores plus 3.4 µs an operation. Lookup p99 156 and 55 at 600,000/s, and a write p99 of 6.5 s at 750,000/s |
| The combination on a slower machine | 6 of 6 windows at 600,000/s, 2 at 750,000/s, and none at 900,000/s, where the generators were late. Threads alone were not run beside it, hence our wrong guess |
| Deleting the client's defences without a replacement, at half scale | Lookup p99 13 to 579, against 4 to 27 |
| Polling in the real-time loop | Lookup p99 51, against 2.2 |
| Vector AES-GCM | 0.5 µs less in a node, and 0.3 in a generator |
| Random replicas; unpaced commits; rounds every 800 µs | +1.4; +1.2; -0.35 µs |

## What the product must do differently

1. **Repair `hot-read` before threads become the default.** It was far worse than in 0.2.0 in two of three runs. The cause is not traced; we suspect the relays' constants for one core.
2. Charge the I/O thread's time to each shard, and give writes a share that does not assume that lookups pay for their sends.
3. Delete a defence of the client only after its replacement has passed `isolation`, `hot-read` and 1.5 times the capacity.
4. Make the thread count a setting of each node, and let the balancer use measured capacity. The prototype needs equal nodes, fixed ports and global variables.
5. Keep the policy outside the threads, for the simulator. Test the rings under ThreadSanitizer, with key rotation and revocation. The prototypes have no tests.
6. Keep a core awake, and batch, only under load. Take the cipher from a maintained library.
7. Cut CPU on both sides. No option held every window at 750,000/s, and none has run with 200M entries.
