# The mount

Training code calls `open()`. `LD_PRELOAD` misses static programs, and NFS needs lookups by id, which the service lacks. So the mount is a FUSE daemon.

## Threads

| Option | Result |
| --- | --- |
| libfuse's threads, each with a blocking client | One thread for each call in progress, and a lock around every node |
| libfuse's threads post to the client's loop | Two more wake-ups for each `stat` |
| **The client's event loop reads `/dev/fuse` itself** | Chosen. A lookup crosses no thread, and concurrent lookups share datagrams. Only the object store's calls go to workers |

The operations are C++20 coroutines, since a publication has five steps and a retry loop. GCC 12 destroys some temporaries of a `co_await` expression twice, so
lambdas there capture only by reference. The logic sees an `EventLoop`, an `AsyncClient` and an `ObjectStore`, and so runs in the simulator without FUSE.

## What an inode is

A file's name is never cached, so each `stat` or `open` is one lookup. The first design gave each *version* an inode. But then another host's `chmod` or `touch`
drops the page cache and the local locks. So an inode stands for an id with its size, locations and layout, and a lookup's reply updates the rest.
The kernel's pages therefore need no invalidation, and a reader keeps its version for free. A directory's inode stands for its path.

The kernel revalidates a name without a lock, which gives two races:

- A lookup's reply can be older or newer than this mount's own publication. Taking it would give the writer's file a second inode, without the unpublished bytes.
  Comparing versions fails after a recovery, which can lower them. Instead, a reply that overlaps a local change and differs from the node is requested again under the node's lock.
- A call below a directory can use its former path while this mount renames it. So each call pins its ancestors, and a directory's rename waits for the pins. One global lock
  would let a rename on an unavailable shard stop the whole mount.

## Writes

`close` and `fsync` publish with one conditional update. Any failure is final for that inode: its pages belong to no version, and after an unknown outcome a retry could
publish an object that the garbage queue already has. The mount deletes an object only after a refusal.

- **Appends of two hosts.** Failing the loser with `ESTALE` loses `echo x >> log`, since a shell ignores the result of `close`. So a draft of only `O_APPEND` writes is copied
  behind the winner's bytes. The kernel's size and pages are then those of a private view, so that inode is detached, and refuses all but appends.
- **Seals and grants** would likewise show only at `close`. So an `open` for writing sends an update with an impossible version, whose error tells them apart. It costs one write.
- **A rename publishes first.** Otherwise "write, rename, close" would replace the destination with an empty file until the close, and for good after a crash.
- **A repair** keeps the id, size and time. So does `cp -p` of equal-sized data, and a reader that followed it would mix two versions. An overwrite therefore changes a hidden user attribute.

## Appends

An append adds a location. The longest run of trailing objects in which none has over an eighth of the bytes is merged into the new one, up to 64 MiB.
A binary counter copies each byte about five times in 1,000 appends. This rule copies it about three times, and leaves at most 30 locations.

## The object of a killed writer

See [staging entries](staging-entries.md). The first design rejected `O_TMPFILE` because NFS lacks it, and only renamed `.staging/ID` at the publication.

## Memory

The kernel forgets inodes only under memory pressure, so the daemon evicts the oldest names.

| Way | Result |
| --- | --- |
| Invalidate each name | It takes the directory's lock, and so alternates with the lookups: 14,000 `stat`/s instead of 50,000 in one large directory, and the evictions fall behind. `getcwd` fails in an invalidated directory. If the process is killed while its thread waits for the lock, nobody closes `/dev/fuse` (from reading, not reproduced) |
| Invalidate whole directories, or remount | The first has the `getcwd` problem, and the second needs root |
| **`FUSE_NOTIFY_PRUNE`** | No lock, and it spares names in use. Chosen from Linux 6.18 on, with the first way for older kernels |

The older way was tested only by forcing it on a new kernel. An eviction also makes the kernel discard the attributes of a listing in progress. With a batch every 300 ms instead of 50 ms,
`ls -lU` of 1M entries took 18 s instead of 20, and 16 without any eviction.

## Speed

All on 3 cores of an overloaded host, which also ran the cluster and the load.

| Step | `stat`/s from 64 processes |
| --- | --- |
| First version | 2,100 |
| `FUSE_PARALLEL_DIROPS` added to the reply to `FUSE_INIT`. libfuse 3.14 accepts the option and drops it | 37,000 to 43,000 |
| Other threads write bursts of replies. Waking the caller was 7 of the loop's 15 µs | 47,000 to 55,000 |

The wrong guess was eviction. A short run had reached 35,000/s, but only because an earlier run had left its names in the kernel, and revalidation takes no lock.
The loop now needs 11 to 12 µs for a lookup on that host, so one mount stays below the target of 100,000/s there. On 11 cores that other jobs were using, the rate was lower: about 35,000/s.
The next step would be several loops, or FUSE over io_uring.

`ls -lU` cannot be both fast and linearizable: it calls `stat` for one name after the other, and each answer must come from a read that starts after its call. So the default makes 2,500 round trips
a second, and only `--file-ttl` uses the listing's attributes. The target of 5 s for 1M entries is missed either way; on that host tmpfs missed it too.

Creates in one directory were slower than `ceph-fuse`'s, because the kernel holds the directory's lock during each. [The mount's speed](mount-speed.md) has the later work.

## Open

- Two hosts that overwrite one file at once give the loser `ESTALE`. For a draft that uses none of the former bytes, letting the last close win would also be correct, and kinder to ranks that all save one file.
- The mount is not a feature of the combination simulator. Its own simulation tests have pauses and lost replies.
