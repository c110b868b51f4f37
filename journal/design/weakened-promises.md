# The promises that the manual weakened after 0.2.0

A model that wrote none of the code compared the manuals of 0.2.0 and 0.3.0, and found thirteen promises that had become weaker. Each was checked against the code of 0.3.1.
A promise is restored if the code keeps it, or if a failure to keep it is a bug that the README lists. The alternative, to describe each miss as behaviour, had made the manual true by promising less.

| The promise of 0.2.0 | State | Reason |
| --- | --- | --- |
| Each broken promise is a bug | Restored, except where no program could do better | [Four cases](scope-of-the-fault-model.md) have left the fault model. Each remaining row names the run that looks the same |
| P1 has no exception for damaged files | Restored for a stop. Not for a crash or damaged memory | A stop repairs for as long as it makes progress, and a repair that is impossible is a known issue. Damage just before a crash equals damage just after it, which 0.2.0 did not survive either; it only did not say so |
| A diverged replica neither votes nor serves | Half restored | A replica with a conflict and no leader serves nothing, and no node that knows of a conflict [delivers garbage](../bugs/garbage-delivery-beside-a-fork.md). A side with a quorum still serves, because the rule of 0.2.0 [stopped intact replicas](../bugs/fork-damages-intact-nodes.md). That a reported fork answers is a known issue |
| File copies resume after 3 s | Not restored | That promise [lost acknowledged writes](../bugs/copies-verify-each-other.md). A moved cluster and a restored one get the same messages, so only the operator can tell them apart |
| fsspec discards an unclosed writer | Not restored | Correct programs, such as DuckDB and `torch.save`, [never close theirs](../bugs/fsspec-unclosed-writers.md), and lost their output. The replaced file goes to the trash, and the incomplete file is a known issue. Stale caches are fsspec's own, as over a local disk |
| Several locations read in order | Restored with `layout="concatenation"`. Not for an ambiguous file without a layout | If the objects may be copies of which one is short, reading them in order returns wrong bytes without an error. `EIO` is the only right answer then |
| Each location is delivered at least once | Restored for imports. Not for a recovery | An import of any role [marks the other owners](../bugs/imports-without-the-admin-role.md) of a shared location. A recovery cannot tell whether an uncertain delete was acknowledged, so it must leak the object or risk a live file's data |
| `du`, `find` and `export` take no snapshot, and so cost nothing | Not restored | They missed or repeated renamed files, which is a wrong answer. The cut holds writes for a few commits. Its memory is [bounded](cut-memory.md), and a scan fails before a write waits for it. The need for the admin role ends with the upgrade |
| While a quota's shard is down, the others can use the whole limit | Not restored | Each shard then got the whole limit, so the usage [tripled it](../bugs/quota-limit-granted-to-each-shard.md). Without contact, shards can keep a common limit only by dividing it in advance |
| A checkpoint raises other lookups 1.5 to 3.2 times | A measurement, and no promise | P5 promises a factor of 2, which both releases miss. The manual states P5 unchanged, and the README has the misses |
| 16 nodes serve 450,000 operations/s | Holds at the size at which it was measured | It was measured with 10M entries. The manual now gives the size with each rate, and says that none is established with 200M |
| A further worker needs no route query | Not restored | The cache can only have what some process has loaded. 0.2.0 loaded the whole table, which was [735 KB for each client](cold-clients.md) of a large cluster. A table of up to 1,200 routes is still loaded whole, and the delay above that is a known issue |
| `restore` refuses a location that another restored file has | Not restored | Stored data must open whole, and a cluster with the queue off may have such files. No data is at risk: the restore names them and suspends the delivery, and the [verification](verified-delivery.md) delivers no location that a file has. With `--path` it still refuses |

Two promises came back that the list did not have. A directory's version is not issued twice after a recovery, and a step of the clocks stops no writes. The first had been fixed in the code, and so had the second except on full disks, which is a known issue.
