# A fork damaged the intact nodes

## Problem

The first host of a grown cluster returned with disk images from before the growth. Its nodes were a quorum of the old membership, and resumed. That cannot be
prevented (see the [fault model](../../docs/guarantees.md#fault-model)), but what followed could:

- Both histories used the same terms, because a voter skipped terms only if another was absent. Nothing was reported, and replicas could differ.
- An intact replica that saw a conflict marked *itself* as diverged, and stopped serving.
- Maps were compared by version, so intact nodes adopted the fork's map.
- Nodes that joined the fork got the ids of intact nodes. Those exited as duplicates, with the advice to empty their directories.

## Options

| Option | Result |
| --- | --- |
| Wait for all voters after each restart | Does not help: all old voters answer. It also makes one failure plus one restart an outage |
| Rank two logs by term or membership | Tried before. The fork has the higher term, and can change its membership |
| Rank two maps by their lineages, and stop the fork durably | Built and removed: [it stopped the intact side](#wrong-guess-a-lineage-shows-which-side-is-the-fork) in three of four cases |
| Stop a side if a witness has boot evidence of its rollback | Not built. It needs an argument that a fork never has such evidence against an intact node. Of a disk and its clone, each is rolled back for the other's witness |
| A conflict is a relation between two replicas or maps, and stops neither (chosen) | Each side serves exactly while it has a quorum. The cost: a client with a seed in the fork can get old answers until the operator stops it |

Wrong guesses of a prototype: if any node that could reach a controller might stop a fork, one returning witness stopped both serving nodes. With the join token only in the duplicate
probe, the intact nodes ran but served nothing, because the refusal carried disk evidence about the other node with their id.

## Details

- A rejected append or vote passed the fork's higher term to the intact leader, which stepped down. So an append of an earlier term is compared too: its leader cannot have
  committed an index at which the receiver has committed a later term. A conflicting request for a vote gets no reply.
- A conflict names a peer *and its term*. If a leader dropped all messages of a peer, a follower with a shorter log would never be probed far enough to find the conflict, and would
  seem to have a leader. It also makes a rule for rebuilt replicas unnecessary.
- A skip at *every* restart adds a round of syncs to the election. With syncs of 1.2 s, a shard then had no leader 18 s after its leader had restarted. So a reply says whether its sender
  still has terms to skip, and one restart beside running voters skips nothing. A node of 0.2.0 never says so, which only costs a skip.
- After the restart of a quorum, a voter often finds a term slightly ahead of its clock. That used to cause a random skip of up to 109 minutes of terms, after which a fork's term
  need not be the higher one. A lead of 32 terms now counts as the present.
- The editor adds the lineage to the first delta of a term, and not when the term starts, so the same code covers a version that is raised during a term.
- The token has a flag in the envelope. A node omits it from a map for a peer that sent none, so that a program of 0.2.0 still learns that it is too old.
  Omitting it from every such message was wrong: two nodes that had met before the raise never started to send it.
- Four more bytes raised the idle traffic of the busiest of 80 nodes from 50,106 to 53,418 bytes/s. With the flag, the two node ids are therefore varints.
- Checking only deltas and fetches missed a fork. The intact controller's own leader sent its reports to the fork's controller, so no map message crossed. The reply to a
  report, and a conflict of two logs, now start the exchange too.
- The controller also ignores routes from an earlier term, and a report with a voter that has no record. Placement would have aborted on the second.

## Wrong guess: a lineage shows which side is the fork

We assumed that a fork starts a term directly after the version of its disks, and the intact history only at its next election. So the side with the lower version at the branch exited, and
refused to start. A [review](review-of-fork-fixes.md) made the intact side exit in three ways:

- After the image of a stopped host, both histories elect at the same version. The wall time broke the tie, and the fork's clock was behind. We knew of this case, and had wrongly accepted it.
- The image had an uncommitted map change, which only the fork committed. The intact term then started at the lower version.
- A lineage starts at feature version 6, so the side that was upgraded first seemed to have branched first.

Exceptions for these three would have left a heuristic whose failure is an outage, so the stop is deleted. It had hidden three gaps, which matter once both sides keep running:

- A lineage that started after the other map's version counted as trimmed. The intact nodes adopted the map of a fork that was upgraded later, in 10 of 10 seeds. Only a full lineage can have been trimmed.
- An intact node named the fork's node to clients while that was still a voter. Without an intact leader, a lookup got `not_found` instead of `unavailable`, in 2 of 2 seeds.
- Calls and reports crossed between the sides, until [a later fix](calls-cross-between-histories.md). Dropping them failed two cases of `test_old_disks.py`. In one, the two serving nodes isolated each other after a lone witness had returned.

Clients do not compare histories. One that already has an address of the fork can still use it.

## Placement moved intact replicas onto the fork

`RandomRollbackTest` failed 2 of 48 seeds, and 5 after the changes for unhealthy hosts, which also shifted its seeds. There were two causes:

- A fork's leader followed the intact map's targets, and so added intact nodes to its own history. It now ignores them (f3ebd4a1).
- To the intact controller, the fork's nodes were available and empty. In all four seeds that we traced, the first harmful move was for balance, and came after a replica had logged a conflict.
  A destination with the fork's replica of that shard never caught up. Nodes whose intact replica had been removed later showed conflicts at the fork's indexes. When the fork was stopped, lookups failed.

The rule: an available node that a current report names as conflicting, by its log or by its map, is *suspect* for placement, like a silent one. It keeps its replicas, is no destination of a move, and suspends rebalancing.
A leader whose group report comes from another history counts too, since two histories without a common member exchange no append. Before, 6 of 96 seeds failed; with the rule, 0 of 400.

| Option | Result |
| --- | --- |
| Only suspend rebalancing | Not built. A repair would still prefer the fork's empty nodes |
| Also exclude each node with a diverged replica | Not built. That state lasts until an operator acts, so one stray replica would stop placement long after the fork. It excludes the node for that group only, as before |
| Exclude only the fork's side | Impossible, as above. So the fork's reports can name intact nodes, and a repair can wait for the operator |

The evidence ends by itself: a node's report is erased when it goes down, and a replica with a leader forgets a conflict after 10 s.

Three cases that this left open led to [a rule at the receiving node](fork-receives-replicas.md).

## Referrals led new clients to the fork

`test_fork_of_an_accepted_old_copy_is_reported_and_isolated` failed 7 of 48 runs: a lookup through an intact seed got the fork's `not_found`. We guessed that the fork's node was reached as a voter of the shard.
That was incomplete. With the node drained before the rollback, and 20 clients without a host cache, 16 of 16 runs still failed.

`strace` showed the path. Before its handshake, a new client gets a *referral* from its seed: two random nodes that are up in the seed's map. It sends its first route query to one of them. The fork's node
reports to the intact controller, so it is up there, and it answers with the fork's routes. One client in three of a three-node cluster went there. The host cache then repeated that result for each later client.

| Option | Result |
| --- | --- |
| Refer only to nodes that have a replica, as routes do (chosen) | A fork's node that the intact side has replaced gets no new client, as the manual says. An empty node takes no share of the handshakes |
| Also omit conflicting nodes from referrals | Not built; the next step. The daemon needs access to `ForkDetector`, and must refresh the list when a conflict starts. Routes would still name such a node, and clients send later route queries to any node that they know |
| Omit every conflicting node from routes too | Narrowed earlier to nodes that are down: after a lone witness had returned, two serving nodes isolated each other |

So a fork's node that is still a voter stays reachable through an intact seed, which is a known issue. The test had asserted the opposite with one client, although the manual does not promise it. It is now three tests:

- With the node drained, 20 new clients get the intact answers while the fork runs. This fails without the rule.
- With the node still a voter, every node reports the fork, both sides serve, and 20 new clients get the intact answers once the fork is stopped.
- The former assertion, with 100 clients, is an expected failure.

All three stop the node last, so that the intact map has it up from the start. With a simultaneous stop, no client reached the fork in about a quarter of the runs; we have not traced why.
