# The latency of a transaction on a fragmented directory

**Problem.** The window after each checkpoint burst of `peak` has only about 25 writes of that class, so its p99 is its slowest write. At 270,000/s that took 12 to 15 ms in three of five cycles, against a limit of 10.
The suspects were the rename of the checkpoint's fragmented directory and the removal of the previous one.

**Result.** They were half of the cause: each had a long chain of steps, and so several chances to meet a slow sync. The other half was the slow syncs themselves, which [a spinning thread caused](idle-spinning.md#the-spinning-thread-delayed-the-logs-syncs).
Even a marker's create, with one commit, took up to 13 ms.

## The steps

The simulator counts them exactly, on a busy host too: with syncs of 1 µs and a fixed network delay, a latency is a whole number of round trips, and a commit is one (`transaction_latency_test.cc`).
A rename took: the client's request (1), the entry that begins the transaction (1), the destination's prepare (1, or 2 on another shard), a probe of the fragments' shards if there are more than two (2), their prepares (2), and the decision (1).
A destination on another shard is also probed first (2).

| Transaction | Commits in sequence, before | After | Round trips with 2 fragments, before | After | With 6 fragments, before | After |
| --- | --- | --- | --- | --- | --- | --- |
| Rename within a shard | 4 | 3 | 6 | 5 | 8 | 6 |
| Rename to another shard | 4 | 3 | 9 | 7 | 11 | 8 |
| `remove_tree` | 3 | 3 | 5 | 5 | 7 | 6 |

| Change | Gain by itself |
| --- | --- |
| The fragments are probed while the first entry commits (`SubtreeProbe`) | One round trip, and a sync's time of the other: the probe needs no disk |
| The destination prepares together with the fragments | One commit, and one more round trip if it is on another shard |
| Every step of a directory's transaction skips the log's commit interval | 2 ms with fewer than three shards, whose decision waited for it. 4 ms for a small directory that changes shards, whose begin was an ordinary batched write. Both are simulated with a batching interval of 100 µs |

The destination came first for two reasons. It is the participant most likely to refuse, but the begin entry or the rename's probe has checked it by then. And its reply names the quotas that the fragments' prepares must carry.
The coordinator now predicts those, from its own state or from the probe's reply, and refuses the attempt if the destination reports others. The list has only paths and limits, so it changes only when an operator sets a quota.
A rename that was not probed, because it has a version condition, keeps the old order, and so does [one below a quota](../bugs/renames-keep-a-quota-full.md). No logged command changed, so nothing depends on the feature version.

**Costs.** A write on a fragmented directory that fails in its first entry has sent its probes in vain. A rename that its destination refuses after the check has locked the fragments for one commit.

## Not built

| Option | Why not |
| --- | --- |
| No probe if the shard has answered recently | Two shards exchange only about 30 calls a second, and older evidence would let a paused shard keep the others locked |
| Prepare while the begin entry commits: two commits | The transaction's number and the trash's path are known only at apply, so both would have to be reserved in a new kind of entry. The probe would then precede both, and it takes about as long as the commit that is saved |
| Delay the leader's own sync of a subtree's prepare | In the simulator that phase takes two syncs, not one: each node starts a commit for the shard that it leads, and the appends of the two that it follows arrive just afterwards. Waiting for them would save at most one sync of 0.55 ms, minus the wait |

**A wrong guess.** The first count was two round trips too high. A client that has been idle for 250 ms looks a path up before it writes. At 270,000/s and 25,000 clients that is calculated to affect 7% of the writes.
