# Clients stayed on TCP after a short UDP outage

**Found by** the storms tester, a model. After 5 s without datagrams, 12,000 clients failed lookups for 80 s.

**Cause.** A client that found UDP blocked used TCP for 30 to 60 s, and its next test began with a handshake. The nodes have fewer connections than that many clients need, so they kept
evicting them.

**Fix.** Meanwhile the client pings with its present ticket every 1 to 2 s, and returns at the first reply. That costs up to four small datagrams each time.

**Test.** `ClientReturnsFromTcpWithoutAHandshakeOnceDatagramsPass`.

**Not fixed.** While UDP stays blocked, more clients than connections still evict each other. `KnownIssueClientsWithoutUdpEvictEachOther` shows that with two clients and one connection.
The uneven handshakes of a mass restart are [a bug of their own](uneven-handshakes.md).
