# A client used another cluster with the same credentials

**Found by** the membership, clients, backup and caveats testers, all models.

**Symptoms.** The manual lets a restored cluster use the old credentials files.

- A node of such a cluster at a former address answered clients of the original: 1,176 wrong `not_found` and 1,176 lost creates in 30 s. A
  collector got the location of a live file.
- After a change of the seeds' DNS names, the host cache led new processes to the old cluster.
- A client that outlived a restore kept the old hash seed, and timed out for ever in split directories.
- After `recover-shard` in a partition, clients that reached both sides wrote to the lost nodes.
- `host start --bootstrap` took a seed that refused its credentials for one without a cluster.

**Cause.** Only messages between nodes had the cluster's id. A client trusted any certificate of its authority, and the initial ticket key is
the same in all clusters.

**Fix.** A `ClusterLabel` has the id, an incarnation and the id of the last restored backup's cluster.

- Both ends of a TLS connection state their labels. The client's goes first, and the node checks it, so the first frame needs no further round
  trip. The node's label precedes its revocations, or a drill could revoke the original's nodes in a client.
- The id and the incarnation are mixed into the ticket keys, so a datagram is no larger.
- `SeedSurvey` asks all seeds, and `ClusterBinding` applies the rules of docs/clients.md. The cache's routes have the id in their names.
- All clients of one `ridgeway` process use one cluster. That covers the clients for single nodes of `backup`, `admin check` and
  `recover-shard`. A field in `ClientConfig` would have changed the ABI.
- `--bootstrap` uses the survey, and refuses if a seed accepts the connection but states no label.

**Rejected.** A handshake with each seed would authenticate the votes, but 25,000 starting hosts would need about 25 s of each seed's handshake
thread. So only a tie is checked that way. A forged vote can delay a new client, or choose among clusters that accept its credentials.

**Mistakes on the way.** The node first answered only the first label of a connection. A client that had learned a later incarnation then waited
on a connection that ignored it. The unit test found that. The first version also kept the results for `max_staleness` across a change of cluster.

A tester of the fixes, a model, found that a forked Python client chose again, and took a drill at one seed while the other two were paused. It now
inherits its parent's label. So does an unpickled client, but a majority of all seeds overrides that, because a stored pickle may outlive its cluster.

**What remains.** Lost nodes that reach each other are an ordinary majority to a client that has not heard from any recovered node since the
recovery. Neither side has the information, so only a lease on the whole cluster could prevent it, and no promise may depend on a clock.
`test_known_issues_lost_nodes.py` shows it, and the find's script still reports this part.

**Tests.** `ClusterBindingTest` and `test_cluster_identity.py`.

**Cost.** A new process opens one short TCP connection to each seed, unless another of its host did in the last second. While a seed is paused,
it starts 20 ms later, or 200 ms if half of the seeds are. After a recovery, every host fetches a new ticket. A whole `restore` needs the controller at
its end too. A running client no longer uses a cluster that was bootstrapped again without a restore.

## Forked children

The clients tester, a model, pointed the seeds' names at a restored copy while the old nodes ran. A running job stayed, but all its forked workers changed clusters. They had
inherited the label without the known nodes, so no former node was asked. A process now records each confirmed cluster with its nodes (`parent_cluster.h`), and a child
asks and uses those (`test_child_stays_if_the_seeds_name_a_restored_copy`).

A C++ child must open its own client, which was a new one. It now takes the recorded cluster for its seed addresses, as an unpickled client does. Making that final was rejected: a
forgotten client in the parent would lock every child out of a cluster that was bootstrapped again. The cost is one lock for each node that a client learns of.
