# Versions and ids that name one file

In 0.1.0 every file started at version 1, and every cluster at the same id. So `if_version` accepted the file that had
replaced the one that was read, and a restored cluster gave old ids to other files. A restore also lost the revocations.

## Versions

| Option | Consequence |
| --- | --- |
| Start a file at a shard-wide counter | The files of 0.1.0 still share version 1, and every entry needs the record's extension bytes |
| Store a random version | 7 more bytes in each entry, and the same gap for 0.1.0 |
| A 64-bit bijection of (id, counter) | The id alone fills 64 bits, and a double rounds the result |
| A 52-bit hash of (id, counter) | Safe, but the documentation said that an update raises the version |
| A 52-bit bijection of the id, plus the counter (chosen) | As safe. An update still adds 1, so the history checkers still see a write that ran twice |

No function into 53 bits can separate all pairs of a 64-bit id and a counter. With the chosen one, two files with equal
counters and ids below 2^52 never collide, and any other pair does with a probability of 2^-52. The hash takes 2.1 ns for
independent ids and 7.3 ns in a dependent chain (three runs of 200M calls, on a host at a load average of about 100).
A version takes 8 bytes in a reply or a retry record, where it took 1.

The client could add the base itself, since it knows the hash seed. That saves those bytes, but a client that outlives a
restore would keep the old key, and each later change of the key would have to reach all clients. So the shard adds it.

The key is the hash seed, because 0.1.0 already stored that on every node and a new cluster draws a new one. It must be
the same on all shards, or a migration would change versions. `Namespace::GetVersionBase` is the only place that selects
it; the recovery of a shard can log a new key on every shard.

The first plan kept only the comparison of 0.1.0 for its log entries. That is not enough: a write's result stays in the
retry table, which `admin check` digests. A replica that replays an entry must store the same bytes as one whose snapshot
covers it, so a legacy write also returns the counter.

## Ids after a restore

The old cluster may issue ids after its backup, for any length of time, and a backup of 0.1.0 has no ids at all.

| Option | Consequence |
| --- | --- |
| Continue from the backup's highest id | Repeats every id that was issued after the backup |
| A generation number in the top bits | The first restore passes 2^53, where `jq` rounds away the bits of the shard |
| A floor from the time, at the highest create rate | Depends on a clock, and at 2^18 ids a second passes 2^53 in 6 days |
| A random range for every new cluster | Also covers entries that precede the restore, but only by chance: below 2^53 a counter has 37 bits |
| A gap of 2^32 counter values | One shard at 50,000 creates/s crosses it in a day |
| That gap, and an offset of the 16 shard bits (chosen) | Disjoint from the old cluster for ever, up to 4,096 shards. About 16 successive restores stay below 2^53 |

The base is replicated state of each shard. Taking it from the cluster map would let a leader with an old map allocate
from the old range. `restore` raises it on every shard, and confirms that with a cut. A later shard can allocate nothing
until a migration gives it a partition, so the migration's last chunk carries the base.

Two clusters that restore the same backup know nothing of each other. With S shards and n ids on each, they share an id
with a probability of about (2S / 57,344) x (2n / 2^32): 0.002 for 100 shards and a billion ids on each.

## Security state

Besides the revocations, a new cluster lost the retirement of the initial ticket key. That key is in every node's
credentials file, a revoked one too, and a new cluster accepts it for 9 hours. A backup records whether it was still
accepted. It holds no key, so a stolen backup gives no access.

`backup` asks the controller, because a node's map can lack a revocation that was just acknowledged. After 3 s it takes
the node's map: a cluster whose controller is lost is one that needs a backup.
