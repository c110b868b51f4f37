# The cluster feature version

## Problem

0.1.0 had a format version in each file and frame, but nothing said when a node may start to write a later one. A datagram of another
version was dropped without a reply, a refused ALPN name became `permission_denied`, and unknown flags of a write batch were ignored,
which would have made a replica diverge.

## Decisions

The alternatives were rejected by reasoning, and were not built.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Who raises the version | The controller, once every member has reported support | A command: operators forget it, and the next upgrade then fails. The price is that a rollback is possible only until the last node is upgraded |
| A member that is down | Blocks the rise until it returns or is removed | Ignoring it: it could never return without an upgrade, which lowers fault tolerance |
| A datagram of another version | The authenticated reply `ticket rejected`; the new handshake then fails with the cause | A new reply type, which older clients would not know. An unauthenticated reply would let anyone fail a client |
| Keeping 0.1.0 out of an upgraded directory | Format version 2 for `identity`, with the same contents | Relying on the log: 0.1.0 ignores the new flags of a write batch |

The layout of the datagram header must therefore stay the same in every version.
