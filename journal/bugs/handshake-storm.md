# A loss of UDP left a storm of handshakes

**Found by** a model as tester. After 5 to 8 s without datagrams, most calls stayed slow for 13 to 38 s, and up to 2M failed. Starved cores started the same storm.

**Cause.** Each client fetched a ticket to test UDP, and then dialed every node. That is about five handshakes for each client, far more than the nodes could make during the outage. Nothing cancelled them when UDP returned, and the
frames waited for them. The handshakes took half of the nodes' CPU time, so the loops dropped datagrams as stale. Among those were pings, which shared a queue with the route queries of all clients, so more clients concluded that UDP was blocked.

**Fix.** One rule: a datagram that arrives ends every handshake that its absence has started.

- A frame that waits for such a connection is also sent as a datagram. Its reply ends the verdict, and the client closes the unfinished connections. A node skips a closed connection without any cryptography.
- A reply from the tested node cancels the probe's ticket fetch.
- Pings use the write queue of the node service, which nothing else does. Nodes of 0.3.0 have that queue too.
- A renewal of a ticket is repeated after up to 3 s, no longer after 10 ms, since no frame waits for it.

| Not built | Reason |
| --- | --- |
| A limit on the handshake thread's share of the CPU | It would slow the start of a job in an overload, and the handshakes now end within 4 s without it |
| Refuse a connection at the limit, in place of evicting one | While UDP stays blocked, the refused clients would get no service at all |

**Measurements.** Four nodes on two cores of a busy host, 10,000 clients that share nothing, 50,000 requests/s, 8 s without UDP. One run each:

| | Handshakes end after | Latency is normal after | Failed calls | Started after the outage | 5 s or more after it |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 14 s | 20 s | 163,691 | 8,564 | 1,912 |
| Now | 4 s | 10 s | 96,152 | 1 | 0 |

The generators were up to 4.8 and 2.8 s late. With three busy processes on each core for 8 s, neither version had a storm at this size. With six, the new one made 4,600 handshakes, and no call failed that started afterwards.

The tester's own case has four nodes on one core, 6,000 clients and 5 s without UDP. At 15,000/s, the slowest lookup 8 to 20 s after the outage fell from 11.8 s to 65 ms. At its 30,000/s, that core of a busy host was saturated even without an outage. The slowest
lookup then took 0.8 and 3.5 s in two runs, with no handshake in that period, and 10 to 12 s in two runs before an answered ping also cancelled the handshakes.

**Tests.** `HandshakeStormTest`. The simulator has no handshakes.

**Remaining.** Calls that start in the first seconds of an 8 s outage still time out, since the change to TCP takes thousands of clients longer than that. [Clients that restart together](uneven-handshakes.md) still need one handshake each, and nothing was tried for them.
