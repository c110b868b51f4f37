# Rolling from 0.2.0: the version gate, the hold and the client's version

## Problem

0.2.0 negotiated a feature version, but nothing in a shard read it. Requests are logged in their wire encoding, so one early new operation would end every old follower, and
one new protobuf field would be ignored there and make it diverge. 0.2.0 is released and cannot be changed, so each part of the solution had to fit into what its code happens to tolerate.
The rejected options were rejected by reading that code. None was built, and no speed was measured.

## The version of a shard

| Option | Result |
| --- | --- |
| Apply code reads the node's copy of the map | Replicas learn of the raise at different log positions, and diverge |
| A flag in each entry, as `is_version_5` was | Correct, but each change adds a flag that every proposer must set |
| **A logged command raises a number in the state** | Chosen |

Shards rise one by one, and a shard whose leader is cut off from the controller may stay behind for long. It could then receive a migration or a rename with data of version 6.

| Option | Result |
| --- | --- |
| Refuse a transaction between two versions | A rename would depend on the controller |
| Two phases: use version 6 only when all shards have it | One shard without a majority blocks the upgrade, and its recovery can lose the raise again |
| **Each call and reply carries the sender's version, and the receiver logs its raise first** | Chosen. It takes 3 bytes a message. It is safe, because a shard has version 6 only after the controller has committed it |

Stamping only the requests is not enough: a participant's reply has the replaced entry, which the coordinator logs. A shard that is being recovered answers no other shard, so its leader raises it before the first repair.
A field in the snapshot's metadata is not enough either, since 0.2.0 would ignore it and load the snapshot. A new block kind makes it refuse.

## Unknown commands

An unknown garbage or quota command looked like an empty one, and was skipped. A `default` case in each switch would have left unknown fields and enum values, and 0.2.0 may have logged really empty
commands, which must still replay. So one walk over the parsed message, by reflection, rejects anything unknown. That turned an unknown field in an administrator's request into a way to end all
replicas, so a shard's leader refuses such a request, and the controller's drops such fields. A comparison of all earlier versions of the `.proto` files found one deleted field in a logged message, field 6 of `Event`.
It is `reserved`, and reserved numbers pass.

## The hold

A leader of 0.2.0 raises the version when every node's record names a later one. That looks harmless, since the leader itself is an old node. But after a rollback of a fully upgraded cluster, it
is elected while its own record still says 6. It would raise the version and then exit. So new nodes report their version in a new field, and always 5 in the old one: only a new leader can raise.

| Where the hold is stored | Result |
| --- | --- |
| A file on each upgraded node | Cannot be set before the upgrade, which is when an operator runs it. Needs its own replication, and a stale file after `resume` holds again |
| A new request and setting only | Fails while the leader is old, which can last until the last restart |
| An event, or a record of the change history | Both are bounded, so a busy cluster would forget the hold |
| **A new setting, and with an old leader a marker in `prepared_revocations`** | Chosen. It is the only list of 0.2.0 to which an administrator can append for good without another effect. The last marker wins, so `resume` works there too |

The marker is a misuse of that list, and can be deleted when the oldest supported version is 6.

## The client's version

A node of 0.2.0 rejects a datagram whose header has another version than 5, and the header has no spare byte.

| Option | Result |
| --- | --- |
| Send 6, and fall back after `ticket rejected` | That reply has three other causes, and the client would need state for each node |
| Send 5 until the client learns that the cluster has risen | `status` would show new clients as old during a hold, when the operator wants to know |
| **Put the version, after a 5-byte marker, into the salt** | Chosen. It needs no state and no round trip. 80 random bits still separate the clients that share a ticket. An old client's salt looks new with a probability of 2^-40 |

A relay has one queue for each version, so it cannot share an answer between two. Below version 6 it passes every client on as 5, which is the old encoding.

For `status`, a frame costs a comparison of its credential's name with that of the previous frame, and a hash lookup if they differ. The clock is read only for a report.

## What the first extension must add

No extension exists yet, so the client does not track the cluster's version. It must not send an extension before it knows that the cluster has risen, because a node of 0.2.0 cannot parse it. A shard that is
still behind must answer such a write with a retry, not with an error: another copy of the write could be applied after the raise.

## Side effects

The new log entry shifted every simulation. `EightyNodes` then measured 50,106 bytes/s of idle traffic at the controller, against a limit of 50,000, since each report had grown. The shorter peer envelope
of version 6 brought that to 48,555. `NodeSplitsNothingAfterBalancerOff` found a race that 0.2.0 has too: the controller stops waiting for a silent node before that node's report times
out, and only then did the node take the balancer's setting from its map. It now obeys an "off" in its map at once.
