# A read-only client stopped the cluster, or exhausted its memory

**Found by** the runtime tester, a model, with requests that the library never sends.

**Symptoms.** A quota read with 14 MiB of empty unknown fields took nodes to four times their memory limit. 1 MiB of pipelined ticket requests
blocked each event loop for a second at a time, and other clients timed out.

**Causes.** A control request was parsed before any check, at 24 times its size, and then copied and forwarded. A connection dispatched all 1,365
messages of a TLS record without looking at its time slice.

**Fix.** What a `client` credential can send, and its bound:

| Request | Bound |
| --- | --- |
| Any message over TLS | New: about 2 MiB, checked when its size arrives. Dispatch stops at the end of the time slice, and the next connection follows |
| Tickets | 1,024 for each request |
| Any control request | New: 64 KiB, checked before parsing |
| Route query, `locate` | Answered inside the scheduled read. The client now asks for an ancestor of a longer path |
| Quota read | 512 at a time. New: only its path, of at most 4,096 bytes, is kept. With 64 KiB each, their copies would still have taken over 100 MiB |
| Frame for a shard | 64 KiB, and the shard's queues |
| Frame for a shard that the node lacks | New: a frame above 64 KiB gets one reply, and not one for each request in it |
| Datagrams | 1,232 bytes; 1,024 wait for an identity; each queue has its job |
| Handshakes and label queries | Another thread, with 2,048 slots |

**Tests.** `RequestSizeTest` and `StreamFloodTest.LoopPollsBetweenTheMessagesOfOneRecord`.

**Cost.** One check of the time slice between the messages of a record.
