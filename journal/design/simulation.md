# Whole-cluster simulation

## Design

A run enables each of 13 fault kinds with probability 0.35. With all kinds at once the cluster would spend most of a
three-second run electing, and complete too few transactions. Half of the runs also fault a leader, with probability
0.01, whenever its intents or transaction records change.

A seed costs about 80 ms of CPU and runs about 1,300 operations.

## First results

The first 3,000 seeds passed, which proved nothing until the coverage marks showed that they had reached every marked
branch of the shard (the rarest, a refusal after 400 ms of waiting, 289 times), and the injected bugs were caught:

| Bug | Caught by (1,000 seeds, then the Raft tests) |
| --- | --- |
| `acknowledge_before_sync` | Seed 88: a failed assertion |
| `log_skips_sync` | Seed 27: the cluster does not settle |
| `drop_retry_table` | Seed 22: not linearizable |
| `client_new_sequence` | Seed 11: not linearizable |
| `lose_migration_tail` | Seed 2: not linearizable |
| `read_ignores_intents` | Seed 1: not linearizable |
| `skip_fragment_empty_check` | Seed 20: not linearizable |
| `skip_prefix_lock` | Seed 8: a failed assertion |
| `skip_read_confirmation` | Raft tests only |
| `vote_from_old_disk` | Raft tests only |
| `commit_old_term` | Raft tests only |

On d24d5c9d, `scripts/check-injected-bugs` caught all 58 injected bugs.

## A weakness: stale reads

A stale read needs one client that stays with a deposed leader while another writes the same name at the new one, in the
240 ms before the old leader steps down. I guessed that closed-loop clients on one machine hid it, since their writes hang
and they move on together. Open-loop clients on separate machines, one of them isolated with the node, did not catch the bug
in 400 seeds either. Raft's own random test checks each confirmed read against the commit index, and catches it in about a
fifth of its seeds.

## The balancer's traces depended on the build

One expression in the trace generator drew two random numbers, and the sanitizer build evaluated them in the other order.
The order is now that of the release build. The other order was a free second sample: with the policy of that time, a steady
skew took 43 and 52 s to converge on it. With the present policy every test passes on it except one bound on the moves to a new
node (42, against 41.6).
