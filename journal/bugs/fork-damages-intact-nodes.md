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
| A conflict is a relation between two replicas, and stops neither (chosen) | Each side serves exactly while it has a quorum. Only the map's lineage ranks them, and only a leader of the controller can stop the other side |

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
  need not be the higher one. A lead of 32 terms now counts as the present, and the lineage breaks ties by wall time instead of by term.
- The tie is the usual case, since an image of a stopped host is followed by an election in both histories. If the fork's clock is then behind the time of that first election, the
  intact side stops instead. It keeps its files, and `--accept-copy` starts it again.
- The editor adds the lineage to the first delta of a term, and not when the term starts, so the same code covers a version that is raised during a term.
- The token has a flag in the envelope. A node omits it from a map for a peer that sent none, so that a program of 0.2.0 still learns that it is too old.
  Omitting it from every such message was wrong: two nodes that had met before the raise never started to send it.
- Four more bytes raised the idle traffic of the busiest of 80 nodes from 50,106 to 53,418 bytes/s. With the flag, the two node ids are therefore varints.
- Checking only deltas and fetches missed a fork. The intact controller's own leader sent its reports to the fork's controller, so no map message crossed. The reply to a
  report, and a conflict of two logs, now start the exchange too.
- The controller also ignores routes from an earlier term, and a report with a voter that has no record. Placement would have aborted on the second.
