# Recovery from a lost majority

## Problem

The loss of two of one shard's three disks cost the whole cluster. The survivor could not serve, `backup` needed every shard, and the only
remedy was a new cluster from an older backup.

Forcing the survivor to lead is the easy part. If it is behind, it can own a partition that has migrated away, hold a file that a rename has
moved, lack the parent entry of another shard's partition, and reuse ids and route versions. Each of these is a wrong answer. Two lost
nodes also take the majority of several groups at once, whose survivors can be behind by different amounts.

## Decisions

The rejected options were rejected by reasoning. None of them was built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Where is the incarnation? | A field in each message, report and stored record, with a check at each receiver | The term's bits from 40 up. Each existing comparison of terms orders incarnations. No message of a group that was never recovered changes |
| What stops returning nodes? | The incarnation alone: two of them elect a leader without hearing of it | Revoked ids. Any node answers them with a notice, before an election can end |
| What does a revoked node do? | Rejoin in the same process: no component was written to be destroyed while its event loop runs | Mark the identity and exit. The next start quarantines the files as for a damaged disk |
| A stable view of the other shards | Freeze their writes for the scan of all ids | Take only the recovered shard offline. Nothing can then cross its border, so an ordinary cut stays valid |
| Which entries moved out? | A Bloom filter: 1% false positives of 4 billion ids are 40M. The survivor's ids sent to each shard: its size times the shard count | Each shard sends its ids as runs, and the command intersects them |
| Transactions of unknown outcome | Infer the outcome from the participants that have resolved. Each rule had a counterexample with a replaced directory | Abort, but first repair the tree while the locks are still held |
| One plan or rounds? | One plan needs a model of the effect of each repair | Rounds. Each reads the real state, and the last is the verification. An interrupted command needs no saved state |
| The uncommitted end of the log | Truncating it loses acknowledged writes, and revives files whose data was freed | Keep it. A deposed leader's commit of an aborted migration is undone from the garbage that it has not reclaimed |
| A moved partition's leftovers | `lost+found` would revive each file that the new owner has deleted | Drop them. Only a whole partition that nothing refers to goes to `lost+found` |

## Wrong guesses

- A cut that skips shards had to ignore their locks, which I expected. It also waited for their prepared imports, which hold no lock. 11 of
  600 random seeds failed, and none of 800 after the fix.
- The trash has a root on each shard, and each tree needs a complete chain of directories. The first planner treated those roots as orphans.
- The recovery sets the retry watermark to the present. Loading a snapshot added the five minutes of retention to it, and moved the cluster's
  issue time there. That would have shortened the delay of every garbage queue. I found it by reading, and added a test.
- The command took one `status` as the list of shards that still need a recovery. On a loaded host it missed a re-formed shard that had no
  leader at that moment. It now waits for each shard that has a running majority.
- A review found that the commit of a rename without a record could replace a file, and release its locations, although the rename had been
  aborted. Both files are now kept.
- Of ten injected bugs, the tests missed the one that skips the delivery of commits. The coordinator had always sent its commit before the
  power loss. A test now blocks that call.

## Measurements

2,000 random seeds passed. They never produced a cycle, a restored partition or a partly committed rename, so each of those has a test of its own.

One run on five local nodes, on a host with a load average of 65 on 32 cores. The lost shard had 3M files and the others 1.5M. The survivor was
behind 500 renames and two migrations, and the garbage queue was on.

| Step | Result |
| --- | --- |
| `admin recover-shard`, with its check | 16 s, of which 3 s are the timeout for the lost nodes; 7 rounds |
| Another shard meanwhile | 65,821 lookups and 6,328 creates, none of which failed |

The request path gains one test of a flag for each message between nodes and each batch of confirmed reads, and one comparison for each Raft
message. That was not measured. A recovered group's terms take 6 bytes on the wire instead of 1, and its new ids and route versions are longer too.

## Not solved

- Lost nodes that still run, and reach each other and a client but no other node, serve that client. Only a lease could stop them, and no promise
  may depend on a clock. Paused ones can do so for one round trip after they resume.
- The version of a lost update can be issued again. A new version for each file would rewrite the whole shard.
- Two offline shards can both have a renamed entry. Neither log says which is newer, so the lower shard number keeps it.
- With the garbage queue on, the command holds 16 bytes for each location of the recovered shards. A replica holds 8 bytes for each entry while
  it sorts its ids, outside the memory account.
