# Damaged memory went unnoticed, and a stop discarded the last copy

Four known issues of [the repair of running nodes](damage-at-rest-stays-unrepaired.md) had one form: the node acted without evidence that it could have had.

## Nothing compared the states periodically

Each periodic pass now also compares the digest of each replica with its peers'.

| Question | Choice | Not chosen, and why |
| --- | --- | --- |
| Who starts it? | Any replica that has not given a peer its digest within the interval. That is about one walk of each replica an hour | Every replica: three walks each. Only the leader: a moving leadership can miss every pass |
| Pacing | One group at a time, spread over the interval, on the scan thread at a tenth of a loop's weight | Pauses inside the walk would keep the pages pinned, and so copied, for longer |
| A busy peer | A periodic comparison waits 120 s for a peer that has pinned its state | With the repair's 2 s, a peer that is always slower would never be compared |
| The index | The commit index plus the entries of the last 25 ms | With the commit index alone, a follower's query always finds a writing leader past it, and the other follower's answer ends the comparison |

With an interval of 10 s under `peak`, three nodes with 2M entries compared each group once an interval, and a pass took 0.8 s of CPU time in all, or 135 ns for each entry replica.
At the default interval, 200M entries thus take 0.02 of the cluster's cores, in time that the loops leave idle.

## The only comparable peer was the damaged one

Two digests do not show which state is wrong. Before, only the replica with a damaged file stopped serving. Now the rule is the same for all: a replica that differs from
each peer that answers serves nothing, and tells those peers to compare too. So both wait for the third. They compare again after 2 s, and then at doubling intervals up to a minute.

That rule alone would let a replica that is known to be wrong stop its shard as soon as another node fails. So a replica that two equal peers have outvoted says so in its answers, and its
differing digest is then no evidence. Whether a stored mismatch was outvoted is not stored; after a restart it counts as such, since its peer was told before.

The price: with one node down and damaged memory on another, the shard is unavailable instead of possibly wrong.

## A stop before the damage was found

[An earlier entry](stop-during-a-repair-and-replaced-segments.md) rejected a full pass at every stop, because a restart then reads all files twice. But a graceful stop discards the copy in memory, and the evidence that the
files are intact could be an hour old. So every graceful stop now runs the pass, log first, after the handover. The node votes and serves as a follower meanwhile, so it costs only the operator's time: about 2.4 s for each GB, and 25 s at most.

## A replaced segment

While it commits, the log now compares the identity of its current segment with that of the file under its name about once a second. A check in each commit would shorten the exposure from
the repair's seconds plus one to the repair's seconds, since the earlier entries of a removed segment are lost too. That does not justify a path lookup in each commit.

What remains is in the fault model: a crash before the repair, and answers between the damage to the memory and the next comparison.

**Tests.** `scrub_test.cc`.
