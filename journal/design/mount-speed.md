# The mount's speed

The targets are 100,000 `stat` calls a second from 64 processes, `ls -lU` of 1M entries in 5 s, and twice the rates of `ceph-fuse`. Unless stated, three cores of a host with a load average of 20 to 60
ran the callers, the mount and three nodes. Versions alternated three times. Rates varied by a third between equal runs, so the CPU time of a call is given too.

## Creates in one directory

The kernel holds the directory's lock for `open` with `O_CREAT`. Under it were a lookup of the name, a request for the directory's attributes, and the create with its durable write. So 64 processes were no faster than one.

| Option | Result |
| --- | --- |
| Acknowledge before the write, as CephFS does | `O_EXCL` would need leases on directories |
| Refuse `CREATE`, so that the kernel sends `MKNOD` under the lock and `OPEN` outside it | `OPEN` lacks `O_EXCL`, and a real `mknod` has no `OPEN` |
| Omit the lookup | FUSE does not say that a create will follow |
| **Reply at once with expired attributes** | Chosen. 490 to 590 creates/s became 1,730 to 2,000. With a directory for each process, and for one process, nothing changed |

With `default_permissions`, Linux calls `inode_permission` on the new inode after it has released the lock, and before `open` returns. FUSE then fetches expired attributes, and an error of that request fails the `open`.
So that request waits for the write. A lookup of the name waits for the node's lock, so no other process sees the provisional inode. Three tests fail if the reply's attributes have a lifetime.
This depends on the kernel, so one with an older protocol gets the reply after the write; that branch was tested only by forcing it. A failed create also fails each later `write` and `close`.

The lookup's round trip is what remains under the lock. `mkdir`, `unlink` and `rename` have no later request that could carry their result.

## `stat`

A `stat` is one FUSE request and one lookup, and about five lookups share a datagram. The callers take 16 to 22 µs, mostly for the context switch and the new inode, the mount 18 µs and the nodes 9 µs. So three cores cannot
reach the target, whatever the mount does. The mount's loop takes 11 µs, of which 30% are wake-ups of other threads, 12% `read`, 12% `malloc` and 10% cache misses in the node table.

| Change | Result |
| --- | --- |
| jemalloc, preloaded | 2 µs less. Not taken, since every command would get it, and the daemon forks |
| **Reuse of coroutine frames, and one buffer for queued replies** | 2.6 to 3.2 µs less, of which 1.5 in the loop. The two were not measured apart |
| Polling at most every 100 or 250 µs | No change |
| 8 or 16 requests for each poll instead of 64, so that batches overlap | No change on 26 cores, and 10% slower on three |
| 16 or 32 replies for each hand-over to a thread | No change |
| All replies from the loop | 35,000 to 41,000/s instead of 56,000 to 66,000 |

On 26 cores that other jobs were using, the rate was 41,000 to 80,000/s, and the loop was busy for 50 to 70% of the time. The callers took up to twice the CPU time there, probably to wake other cores. The wrong guess was that all 64 calls move through the stages as one batch.
At its best the loop took 8.4 µs, which bounds one loop at 120,000/s on that host. No quiet machine was measured.

## `ls -lU`

By default each `stat` needs a read that starts after its call, and `ls` makes one call at a time. No prefetch can answer it, because another host may change the file in between, and only a lease would exclude that.
So the floor is one round trip for each entry: 280 to 400 µs here, or five to six minutes for 1M entries.

With `--file-ttl`, `ls` itself takes 9 to 10 s of CPU time, mostly to allocate and hash a million inodes and names in the kernel. That is the floor on this host.

| Change | Seconds for 1M entries |
| --- | --- |
| None | 15.9 to 18.6, and 1.0 to 1.2 for `ls -U` |
| **Fetch the next page while the kernel handles this one** | 14.8 to 15.8, and 0.64 to 0.78 for `ls -U` |
| 10,000 cached names instead of 500,000, so that the memory is reused (one run) | 2 more |
| No eviction (one run) | 1.6 fewer |

## Small files

Creating, writing and closing a file of 4 KiB costs the mount about 0.5 ms of CPU time, mostly in the store's system calls. Staging entries did not change the rate of 64 processes, about 3,100 files/s.
One process made 103 to 138 files/s with them, and 106 to 160 without, on a very busy host.

Not tried: the kernel asks for `security.capability` before each `write`. `FUSE_HANDLE_KILLPRIV_V2` would end that, but libfuse 3.14 hides the flags that it needs.
