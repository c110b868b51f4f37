# Datagram size and reply amplification

## A path MTU of 1,400

A datagram had up to 1,400 bytes, so its IP packet had 1,428. Behind an interface with an MTU of 1,400 that sends no ICMP error, lookups
worked and listings timed out for ever. The client's pings are small, so it never changed to TCP.

| Option | Verdict |
| --- | --- |
| Probe the path MTU, as RFC 8899 does | State and timers for each pair of client and node, to gain 12% of payload |
| Change to TCP when only large replies are lost | Cannot tell a black hole from overload, and costs a connection to each node |
| **At most 1,232 bytes,** the payload of IPv6's minimum MTU | Chosen. No state. A reply of 64 KiB takes 55 datagrams instead of 49 |

## Amplification

A request of about 100 bytes got 209 times its size back, at whatever source address it had. Anyone with credentials, or with one
recorded datagram, could direct that at another host.

| Option | Verdict |
| --- | --- |
| Pad requests to a third of their reply | One datagram pays for only 3.7 KB, which is less than a listing of 100 entries |
| Large replies only over TCP | A connection and a handshake for each pair of client and node |
| Each node remembers validated addresses | A table with 1.6M processes on each node, and a round trip for each pair |
| Bind the ticket to the address of its TLS connection | Fails where UDP and TCP leave from different addresses, so it needs a fallback anyway |
| **A stateless token that all nodes accept** | Chosen. One SipHash of 16 bytes for each request, 8 bytes in a request and 4 in a reply |

A limit of three times the request for each reply is not enough: a frame with 50 listings gets 50 replies. So an unvalidated source has
a credit in a small table. A node withholds a reply above the credit, and does not drop it, because a new client's first reply is its
route table, and a drop would cost it a timeout. A client keeps two tokens, or one with IPv4 and IPv6 nodes would lose its token at each change.

Counted in `authentication_test.cc`: after one small reply from any node, a reply of 60,000 bytes from another node takes one request
datagram. The CPU cost was not measured.
