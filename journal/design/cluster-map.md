# The cluster map and its distribution

Every node needs the nodes' addresses, the placement, the leaders, the routes and the ticket keys, and has to keep
serving from them while the controller is down. A cluster may have 1,000 nodes.

## One versioned map

Considered, on paper only:

| Option | Why not |
| --- | --- |
| Routes and leaders as soft state on the controller's leader, membership in its log | Two distribution mechanisms, and versions that restart with each leader: a node cannot tell whether its copy is old |
| Gossip between nodes | No total order, so merging needs a version for each record and tombstones for routes; convergence takes several rounds |
| Every node as a Raft learner of the controller | The leader would send to 1,000 followers |

Chosen: the map *is* the controller's state machine, and a log entry is a delta of it. Any holder of version N can serve
any other node, with deltas from its history or with a snapshot. Load reports stay out of the log; only changes of
leaders, members, liveness and routes go in. The leader edits a speculative copy (`MapEditor`), so commands are plain
upserts that need no validation when applied, and two requests in one batch cannot undo each other.

A shard's leader computes its route delta against *its own copy of the map*, not against what it last sent. That needs no
acknowledgement state, and survives a change of either leader: a delta with the wrong base is ignored, and is computed again
when the copy catches up.

## Relay

The nodes that are up form a tree of fan-out 16: three levels for 1,000 nodes. Nothing repairs the tree. A node below a dead relay
learns from the reply to its next report that it is behind, and fetches from the sender of that reply. The interval between deltas
grows by 0.2 ms for each node (3 ms at 16 nodes, 200 ms at 1,000), which bounds each node's traffic.

The first tree was in id order. Consecutive ids are on one host, so that host held the whole top level, and one node going down
shifted every later rank. Now the order is by a hash of the id, the last node fills a gap, and a level is dealt to the level above in
turn: a failed relay changes 17 edges, and a top-level subtree has 62 nodes instead of up to 273. The price is that a join reshuffles the tree.

## Reports go up the same tree

With direct reports the leader held 1,010 to 1,544 connections at 1,000 nodes. Considered:

| Option | Why not |
| --- | --- |
| Relays acknowledge, and detect their children's failures | A relay's word would decide liveness, and a paused one looks like a dead subtree. Its cached map version would also let a node trust the map of an old disk |
| Fall back to the leader after any timeout | A failover of the controller times out every node, and 1,000 TLS handshakes would greet the new leader |
| Relays summarize the load | The balancer needs every partition's load |

Chosen: a relay only merges reports into batches and passes the controller's own reply down. A sender without a reply for one interval
tries two other nodes of its parent's level. After 2.5 intervals of silence the leader asks the node directly, and only after 4.5 marks it
as down, so a relay can delay a report but never decide. The disk witness was never involved: its evidence is in the Raft messages.

- A paused relay delivers old reports later. An old "I am stopping" would mark a restarted node as down, so reports have a sequence, from
  the wall clock. A node whose clock was set back is heard again after a silence.
- An unchanged report is only the node's id, and a full one is repeated every 20 ms times the node count. The leader's idle traffic in the
  simulator is 36, 33 and 25 KB/s at 80, 300 and 1,000 nodes, with 22, 24 and 24 peers.
- Reports alone were not enough: the leader would still connect to each shard that it splits or migrates. Those calls go down the tree, and
  directly after 400 ms without an answer.
- Half of the seeded fault runs use a fan-out of 2, so that their 3 to 6 nodes have relays.

This exposed a defect in `admin check`. It had passed at 1,000 nodes because its first coordinator, the root shard's leader, was the controller's
leader too and had all its connections open. Now that attempt timed out in its handshakes, and each retry chose another cold coordinator. The command
now retries six times on the same one.

## Storing the copy

Serializing the map on the event loop would stall lookups for a time that grows with the route table. A second copy for a
background thread would double the memory. The background task instead reads the file, applies the deltas and rewrites it.

A stored map may come from an old disk. A node therefore serves from it at once, but creates groups and changes memberships
only after the controller has confirmed that the copy is as new as the process.

## Identity

- `--bootstrap` writes the identity and exits. As a flag of the running daemon it would end up in a unit file, and an emptied
  disk would then start a second cluster.
- The first design retired the old node at an address when a join request came from there. A delayed request from a dead
  process would then retire its live successor. The old node is now retired by the successor's first *report*, which proves
  that the new identity is on disk, and the higher id wins.

## Calls to leaders

A retransmitted call would pile up callbacks in a long handler, such as a migration. The receiving node keeps the calls in
progress and acknowledges duplicates itself. That acknowledgement also tells a slow leader from a paused one: only without
it does the caller probe another replica.

## Measurements

| Where | Nodes | Formation | Other |
| --- | --- | --- | --- |
| Processes on one shared 32-core host | 16 | 0.5 s, the whole of `cluster start` | An emptied disk is replaced in 0.5 s. Idle: 1.5-1.9% of a core a node, 2.4% on the controller's leader |
| The same | 200 | 2.0 s | Idle: 1.2% of a core at the median node, 6.5% on the controller's leader (500 reports/s) |
| Simulator, virtual time, no CPU cost | 80 | 0.3 s | Idle: at most 7 peers and 6.4 KB/s a node. A split is known everywhere 19 ms after it starts |
| The same | 1,000 | 2.5 s | Idle: at most 7 peers and 6.2 KB/s a node. A split is known everywhere after 204 ms. The loss of 5% of the nodes is repaired 1 s after the replacement delay |

These rows predate the relayed reports. `docs/scaling.md` has 1,000 real nodes with them.

## What random churn found

- A replica that was moved away while its node was down learns of that from its old peers. After further moves none of them
  was left (1 seed in 300), and it ran for ever. The node now points it at the leader in the map.
- "Do not discard the files of a one-node cluster" was decided from the stored map, which can predate the other nodes by one
  write interval. The seeds now count too.
