# Clients that started together spread their handshakes unevenly

**Found by** the storms tester, a model. 25,000 clients that restarted within a second made 6,855, 10,592 and 8,614 handshakes with three nodes, and over 1,000 first requests timed out.

**Cause.** A client took whichever node answered its probe first. The probes of a burst end before its handshakes load that node, so a small lead won them all.

**Fix.** A client prefers the first node of the referral, which is random. It takes another only if that answers in a third of the time, or 50 ms sooner.

**Test.** `HandshakeSpreadTest`. `test_known_issues_client_restart.py` shows what remains, with 6,000 clients; it passes with 300.

**Cost.** If the preferred node is paused, the handshake starts two probe round trips later. Three cores still need about the default timeout for 25,000 handshakes.

## A handshake thread for each core

A node with two threads had one handshake thread, so a host of such nodes had half as many as before. That thread got 0.46 cores beside two real-time threads, and spent 36% of them on context switches.
Of the rest, decoding the certificate took a third (OpenSSL 3.0 builds a decoder for each key), and verifying its chain a sixth.

One eighth of the full case: one real-time node on two cores, `blip --variant restart --clients 3125 --rate 52000 --duration 18`, beside compilers. Seconds until all clients were served:

| Change | Runs |
| --- | --- |
| One handshake thread | 5.5, 4.5, 5.8; and 9.3 and 7.8 under a profiler |
| Two, which share the listener | 4.5, 5.3, 3.0 |
| Also `batching_interval_us = 400` | 3.0 |

The runs overlap, so they only suggest the gain. A longer interval during a storm was not adopted: it would multiply the latency of the running jobs. A cache of verified chains was not built, for a sixth at most.

Each of these runs also had 16 to 104 timeouts. In the run that we examined, all were calls that the old clients had in flight when the benchmark cut them off and discarded them. It now lets those calls finish.

At full scale (8 nodes of two threads, 25,000 clients, 420,000/s, one run), all clients were served after 7.4 s, with no failed request. The aim was 4 s. That run was not profiled.
