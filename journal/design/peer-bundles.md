# A peer's messages leave as one bundle of datagrams

**Problem.** TLS took 5% of a node's CPU time in `peak` and 10% in `create`. It carried each append and relayed read above 1,180 bytes, and the four messages of each rename across shards.

**The observation.** On loopback, a datagram costs 4.3 µs to send with 130 bytes and 4.4 with 1,000, and `sendmmsg` is no cheaper than `sendto`. So only the number of passes through the stack counts.

| Option | Verdict |
| --- | --- |
| Log entries of at most 1 KB | More entries and as many datagrams, and no help for relays or calls |
| Datagrams as large as the path's MTU | Helps only loopback and jumbo frames |
| **All messages of a flush to one peer as one bundle, cut into segments by the kernel (GSO)** | Chosen. One pass on the sender, on any network |
| Receiving with GRO | Not built. It would save about 2 µs for each further segment, and needs buffers of 64 KiB |

- **At most 8 KiB.** A lost fragment loses its bundle, and nothing retransmits it. Raft repairs a lost append on TLS, as before. A link that is known to be lossy keeps the old limit.
- **No feature version.** A peer says in its probe reply that it accepts bundles, and 0.2.0 ignores that payload. A rollback starts a new session.
- **Only the prepares and resolves of renames use datagrams among the calls,** and only for their first attempt. The existing probe finds a lost one after 10 ms, where TCP waits 200.
  The chunks of a migration stay on their connection, because a small one would overtake a large one.

## Gain by itself

Three pinned nodes of one thread beside compilers, alternating, in µs for each operation. The builds of `create` also differ in the changes of [the node's CPU](node-cpu.md), which that run does not reach.

| | Before | After |
| --- | --- | --- |
| `create` at 60,000/s, all CPU time | 37.8, 33.8, 36.8 | 31.2, 31.9, 34.2 |
| Its samples in TLS, and in sending and receiving peers' datagrams | 4.3, 3.8, 4.8 | 3.4, 3.3, 3.3 |
| `peak` at 65,000/s with an interval of 400 µs, the same samples | 1.62, 1.59 | 1.25, 1.37 |

The samples support about 1 µs for `create` and 0.3 for `peak`. The larger difference of the totals is partly noise.

**Tests.** `peer_network_test.cc` and `call_client_test.cc`. The scenarios' filters for calls now match datagrams too. The simulator loses a bundle with the probability of one datagram, which understates a long one's.
