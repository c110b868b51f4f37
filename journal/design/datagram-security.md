# Authenticating datagrams

Goal: under 0.6 us on the node to open a request and seal its reply, with 25,000 clients, and tickets for
25,000 cold clients on 16 nodes within 3 s. All figures are from a 32-core EPYC VM that other builds
were loading.

## Cipher and library

Nanoseconds to seal one message with 16 bytes of associated data, one run:

| Plaintext bytes | 64 | 100 | 128 | 1,280 |
| --- | --- | --- | --- | --- |
| libsodium 1.0.18 AES-256-GCM, key expanded each time | 253 | 299 | 200 | 868 |
| The same, expanded key cached | 199 | 257 | 150 | 828 |
| OpenSSL 3.0 EVP AES-128-GCM, key set each time | 616 | 705 | 444 | 783 |
| The same, key cached | 373 | 447 | 246 | 537 |
| libsodium ChaCha20-Poly1305 | 643 | 942 | 837 | 1,586 |

The first plan was a cache of expanded keys. It saves 50 ns a message and takes 512 bytes for each client,
so one cache miss cancels the gain. We expand the key each time and keep nothing. Without AES-NI, OpenSSL
produces the same bytes, so the wire format has no cipher negotiation.

## Ticket

An encrypted ticket as in RFC 8915 needs a third AEAD call (250 ns). Deriving the session key from a
clear ticket needs one pseudorandom function call: 88 ns with HChaCha20, 532 ns with BLAKE2b. Grants do
not fit in a ticket, so it holds their hash, and a node asks once for what it lacks.

Result (`runtime_benchmark`, four runs, load average 23 to 52):

| Measure | Time |
| --- | --- |
| Resolve, open 96 bytes, seal 64 bytes; one credential | 0.69, 0.85, 0.85, 0.86 us |
| The same with 25,000 credentials | 0.84, 1.00, 1.01, 0.99 us |
| Whole authenticated echo, server side | 6.1, 7.0, 6.3, 6.7 us |
| Bare `recvmmsg` and `sendmmsg` | 4.9, 4.7, 6.1, 5.9 us |

The 0.6 us goal is missed on the loaded host, and was not measured on a quiet one. The table above suggests
the next step: libsodium 1.0.18 is faster on 128 bytes than on 64 or 100, so padding may gain.

## Handshakes

P-256 verifies in 72 us and Ed25519 in 145 us, and each end verifies twice and signs once, so certificates
use P-256. A cold client (connect, handshake, ticket, first reply) costs 1.9 to 2.4 ms of CPU over both
ends, and one node admits one in 1.1 to 1.3 ms. That extrapolates to 1.7 to 2.0 s for 25,000 clients on 16
nodes; it was not run at that size. Transports in one process share a handshake for up to 256 tickets.
`tickets_per_handshake = 1` gives the cost of separate machines.

## Silence

A node cannot answer a ticket whose key it no longer has, so the client sees the same silence for an obsolete
ticket, blocked UDP and an outage. Fetching a ticket on silence would turn the end of each outage into 25,000
handshakes. `SilenceProbe` first makes a bare TCP connection and then pings, and starts a handshake only if
TCP works while UDP stays silent. It misses UDP that is blocked to only some of the nodes that a client uses.
