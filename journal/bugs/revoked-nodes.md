# Nodes that fail authentication

## Problem

In 0.1.0 one failed handshake failed all calls of a client, so a node with an expired certificate failed the new clients that chose it.
`credentials revoke` sent a revocation and then a key rotation. If the revoked node led the controller, it could make the new key itself. It
also kept issuing tickets that no other node accepted, and its answers to route queries kept clients from noticing.

## When a refusal is final

| Option | Problem |
| --- | --- |
| After two nodes | The nodes of a host share a certificate and a clock |
| After N refusals without a reply in between | Refusals arrive sooner than replies, so parallel calls reach any N |
| After all known nodes | One node that is down turns the error into a timeout, and 1,000 nodes cost 1,000 handshakes |
| One query tries random nodes in turn, until one answers, or a majority or 16 have refused | Chosen. With one bad host of three, the chance of a wrong verdict is below 3^-16 |

A write that was sent before the verdict ends with `outcome_unknown`. The node could echo the refused frame, so that the client can
count its refused attempts. But an unlogged refusal does not prove that no duplicate was accepted a moment before. After the verdict the
client discards its issue time, so later writes wait for a query and fail with `permission_denied` unsent.

## An expired certificate

| Option | Problem |
| --- | --- |
| The node exits, or fails its health check and is restarted | Certificates that were issued together expire together, and the cluster would stop for clients that still have tickets |
| The controller treats it as draining | Built. With three nodes no replica can move, so it kept its leadership, and a TCP client's write timed out after 30 s |
| It gets no new replica, and its leaderships move to other voters | Chosen |

## A revoked certificate

The revocation marks the ticket keys as exposed, in the same log entry. Any leader that sees the committed mark replaces them. Every node
applies the map in order, and closes its connections to the revoked node before it relays a later version, so the key cannot reach that
node. A revoked leader exits when it applies its own revocation.

Nodes keep up to 16 retired keys in memory, only to seal a rejection. Without them a client needs 1 to 2 s without any reply to suspect its
ticket, which remains the fallback after a node's restart. An unauthenticated rejection would let anyone make clients repeat handshakes.

Not built: a second handshake, with another node, for every new client. It would protect a client whose first contact is a revoked node
that lies, and would double the cost of 25,000 clients starting together.
