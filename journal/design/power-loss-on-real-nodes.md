# Power losses, imports and fsspec writers in the independent check

**Problem.** The independent check only killed processes, which keeps the page cache, so a missing sync could fail only the simulator. It ran no import and no fsspec writer, and the mount only in scenarios that CI does not run.

**Decision.** The scenario `writers` gives each node and each object store an ext4 file system on a loop device. A power loss kills the node, shuts its file system down without flushing the journal, and mounts it again.
CI runs it after the default scenarios. It takes 35 s on four busy cores.

| Option | Result |
| --- | --- |
| One file system for all nodes | Not built: any node's sync would store the others' writes |
| A device that drops unflushed writes | Not tried: the host has no device mapper. A loop device keeps each direct write, so three nodes use `data=journal`, on which the node writes through the page cache. Two keep direct I/O, whose syncs this does not test |
| The file systems mounted before `cluster start` | It refuses a directory that has `node-1`. The scenario bootstraps the emptied data directories itself |
| One store for the mount and fsspec | With syncs turned off in the clients, only the mount's check failed. Each now has its own disk |
| Killed imports | Not built: a killed import's last datagram may arrive after the next mirror, which a check of exact listings would report by chance. The cluster tests kill imports |

**That it can fail.** A preloaded library turned the syncs off.

| Without syncs | Violations |
| --- | --- |
| The nodes' `fdatasync` | Files of a completed mirror were lost. The slow single writers lost nothing in that run |
| The clients' `fsync` | Files of both fsspec and the mount lacked their objects |

**Its first runs** found no fault of the product: 20 seeds passed, three at a time on four cores of a host with a load of 55 to 90.

## A bound for the known miss of P5

CI excused each violation of "P5 overloaded shard", and a stalled control excused it everywhere. The factor of 2 cannot be required on a shared host: the known miss has reached 2.6, and [noise has added 4 ms](../bugs/overload-delays-another-shard.md).
"P5 bound of the known miss" has no excuse. It fails if the p99 of each of the three overloaded windows, less its control's, exceeds five times the highest quiet p99 by 5 ms. The windows alternate, so noise would have to hit exactly the three overloaded ones.
A regression below that bound fails only the simulator's `BurstIsolationTest`.

In six measurements on four busy cores, the former check said "host stalled" each time. The new one passed with 3.3 to 5.2 ms, against limits of 26 to 34 ms; on idle cores the limit is about 8 ms.
A flood of the observed shard itself gave 8.3 ms there, and so passed too. Only doctored histories have failed the check so far.
