# A replica whose state differed kept serving

**The problem.** A replica that found its digest to differ from its peers' only reported that. It could lead, answer lookups, serve a backup (which prefers followers) and send its state
to a new replica. Its next regular snapshot stored the state with a valid checksum, and a restart ended the warning. A mismatch that `admin check` found had no effect at all.

## What the replica does

| Option | Verdict |
| --- | --- |
| Exit | Takes the node's other replicas with it, and a supervisor starts it again |
| Drop the state, and fetch a snapshot | Destroys a copy on the word of peers that may share a wrong state, since one may have sent it to the other |
| Leave the group until an operator acts | With one more node down, a shard with an intact state and a majority of intact logs would stop |
| Keep voting and storing entries, and serve nothing | Chosen |

The log has checksums of its own, so the replica stays a voter. It cannot simply refuse to campaign: with the longest log it would block every election. So it campaigns last, and as a leader it
never starts its state machine, sends no snapshot, and hands over as soon as a follower has its log. The mark is in the group's metadata from feature version 6 on. A comparison that finds an equal peer
clears it, as does `recover-shard`.

## On what evidence

The first plan required two peers that agree with each other. With one node down, a replica with damaged files and another digest than its only peer would then have gone on answering.
The replica that compares has independent evidence against it, and the mark destroys nothing, so one differing peer suffices.
The price: if one node is down, and both others have damaged files and different states, the shard waits for the third. Nothing shows which of the two is right.
If only the one with the intact state has damaged files, the wrong one serves, as before, until a later comparison reaches the third.

A replica without damaged files compares only when two equal replicas outvote it: a peer that has seen this in its own comparison, or `admin check`, asks it to. So a check never stops a shard
in which no two replicas agree. Running the comparison in every check would have taken 12 scans of each shard in place of 3.

**What remains.** Nothing compares states periodically. Damaged memory beside intact files is found only by `admin check`. The controller does not replace such a replica, since that would delete it.

**Tests.** `scrub_test.cc` and `audit_report_test.cc`.
