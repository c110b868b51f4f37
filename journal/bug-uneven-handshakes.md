# Clients that started together spread their handshakes unevenly

**Found by** the storms tester, a model. 25,000 clients that restarted within a second made 6,855, 10,592 and 8,614 handshakes with three nodes, and over 1,000 first requests timed out.

**Cause.** A client took whichever node answered its probe first. The probes of a burst end before its handshakes load that node, so a small lead won them all.

**Fix.** A client prefers the first node of the referral, which is random. It takes another only if that answers in a third of the time, or 50 ms sooner.

**Test.** `HandshakeSpreadTest`. `test_known_issues_client_restart.py` shows what remains, with 6,000 clients; it passes with 300.

**Cost.** If the preferred node is paused, the handshake starts two probe round trips later. Three cores still need about the default timeout for 25,000 handshakes.
