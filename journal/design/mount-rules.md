# The mount's five rules

Models as testers and a model's review found about thirty faults in the mount of 0.3.0, most without any failure of a machine. They had five causes, and each became a rule. Options without figures were rejected by reading, and not built.

## 1. Locks belong to the entry's id

A file has one kernel inode for each version that is open, and the kernel keeps locks by inode.

| Option | Result |
| --- | --- |
| One inode for each id, as NFS has | The kernel's locks would work. But an inode has one size and one set of pages, so no reader could keep its version |
| **`getlk`, `setlk` and `flock` in the daemon** | Chosen. A lock is now a request: 6,200 to 9,800 pairs of lock and unlock a second, against 320,000 to 400,000. Each `close` of a reader is one too |

The kernel sends no unlock at a close. So `FLUSH` removes the process's `fcntl` locks, and `RELEASE` those of `flock` and `F_OFD_SETLK`. `RELEASE` is a background request. With a limit of 256 of those, a tester's
`flock` outlived its `close` behind other files' reads, so the limit is now 65,535. The daemon cannot tell an open file description's lock from a process's, so it detects deadlocks for both. A random test compares the table with a local file's locks.

Shared locks were not enough for SQLite. After another host's commit, an idle connection read its former version, and wrote a journal of obsolete pages that the next process rolled back.
So a descriptor of a version that is known to be obsolete gets no write lock for a part of the file. Locks of the whole file, which serve as mutexes, still work.

The first version found a file's nodes by name. After `trash restore` had given its directory a new inode, a tester's SQLite again lost 20 rows, and in WAL mode got `SIGBUS`: two inodes shared locks, but not
pages. So a lookup now moves an open node of the same id to the name that it found, and a publication marks all others as stale.

An `open` through a bind mount or `/proc/self/fd` has no lookup, and FUSE does not say so. A lookup in each `open` would double its round trips. So the daemon remembers each thread's last lookup for 0.1 s, and
revalidates without one. If the inode is not open, it then becomes the current version. Otherwise the call gets `ESTALE`. A handle with `direct_io` could read the other version, but `fstat` and
`copy_file_range` would use the inode's size, and copy a part silently.

## 2. A failure discards the draft, not the inode

0.3.0 detached the inode after a failed publication, which failed its readers and gave later processes another one. Now each `open` has a handle. The inode returns to the published bytes, its pages are invalidated,
and only the handles that wrote keep failing. An invalidation waits for locked pages, so it runs on other threads. `open`, a lock and a failed `close` wait for it. A failed `write` waits only 50 ms,
because its own last page can be locked.

With atomic `O_TRUNC` the kernel sets its size to 0 twice, once without the inode lock, so an appender's offset can be wrong in both directions. No rule in the daemon ordered all of those appends correctly.
Without that capability, the truncation is a `SETATTR` under the lock, which also clears the set-ID bits. It looks like `truncate(2)`, except that it follows the thread's `open` without a lookup.

An overwrite is published by the `close` of a process that has opened or written it. Leaving the opener out would have lost the log of a killed `job > log`. A reader's `fsync` first succeeded without publishing, and a tester lost the data of a program that ran `sync FILE`.
It now publishes for the writers' descendants, and fails for others. The rule for failed writes applies only if
`O_TRUNC` dropped bytes: for a new file, it would lose output and protect nothing.

### Shared drafts

**Wrong guess:** that descriptors without changes can always continue with the published bytes. SQLite's connections share `-shm` as memory, and find the frames of `-wal` through it, so a tester lost rows in two ways.

| Option | Result |
| --- | --- |
| Fail each `open` and lock until the present handles are closed | SQLite's last connection checkpoints without a lock of `-shm`, from the reverted index |
| Fail all handles, as 0.3.0 did | A mapping gets `SIGBUS` after another process's exit, and a new connection still finds `-wal` and `-shm` in disagreement |
| Publish only at the `close` of a handle that wrote | A writer's exit has the same effect as a reader's |
| Keep changes in place while another handle can read and write them | Built first. A refused checkpoint of the only connection still discarded frames that `-shm` indexed |
| Also for the caller's own handle | It misses a connection that opens under a seal. SQLite then opens all three files read-only, and its lock keeps the index in use |
| **Keep changes in place while any handle can read them, or another has changed them** | Chosen. It is what the page cache does. The call still fails, and the next publication includes them |

The staged object of a failed publication may be immutable, deleted or published, so the next change or publication copies the whole file once. That cost was not measured. After a failed sync of that object, the copy fails, since its bytes may be gone.
An update with an unknown outcome is recognized by its locations, or it would look like another client's write. Conflicts, appends, overwrites and truncations by path still discard, and so does `O_TRUNC`.

A `FLUSH` does not say whether it is the last close, so the discard waits for the last reader's `RELEASE`. That makes no further attempt after a failed `close`, unless a mapping was written: the program has been told that the changes
are not stored. The price is that a long-lived reader keeps refused bytes visible on its host, and that a later writer publishes them.

## 3. Completed writes are stored

| Case | Decision |
| --- | --- |
| Repair | The draft takes the new base, and finds the objects that hold its kept bytes, or copies them |
| Asynchronous `O_DSYNC` | The write publishes before its reply. To clear `FUSE_CAP_ASYNC_DIO` would also have serialized all asynchronous reads |
| `umount` | The daemon publishes afterwards. Only `fuseblk` can delay the call itself. `munmap` waits for its writes, but they look like any write-back, and a publication for each would copy the file each time |
| `sync`, `syncfs` | **Open.** Linux 7.3 passes them only to virtiofs and `fuseblk`, which needs root and a block device. `FUSE_HAS_SYNCFS` (bit 43) is the fix for root's mounts, but this kernel's `INIT` (7.46) does not offer it, so no code for it could be tested |
| A killed writer that is not in `/proc` | **Open.** Its `FLUSH` looks like a `close`, and the only other sign is an `INTERRUPT`. See below |

A minimal FUSE server held each `FLUSH` for 2 ms, and counted those that got an `INTERRUPT`. So that sign misses crashes, and would discard a fifth of the files of a program under a profiler.

| The writer | `FLUSH` with `INTERRUPT` |
| --- | --- |
| Exits normally | 0 of 20 |
| Gets `SIGKILL`; `SIGTERM` | 20 of 20; 20 of 20 |
| Calls `abort`; gets `SIGSEGV` | 0 of 20; 0 of 20 |
| Calls `close`, and handles a timer of 100 Hz | 64 of 300 |

## 4. An append is one unit

The tail is committed once, and a conflict repeats only the update: 128 MiB beside a line every 20 ms took 0.5 s, and was lost after 20 s before. Such updates merge small objects only from 48 locations on.
The writer's inode keeps a private view, so its readers go on. A lookup publishes that view's appends, which is how the mount's other processes see them.

| Against a torn `write` | Result |
| --- | --- |
| `direct_io` for `O_APPEND` | Still split at 1 MiB, and older kernels leave zeros in a reader's last page |
| Wait for the next request | A clock would decide |
| Publish before each request that may continue | Exact, but one publication for each page of a shared log |
| **A `close` leaves out another process's last requests if they may continue** | Chosen. They are copied twice |

A lookup takes such requests for complete after 2 s, or if they are its own thread's. Until then, a former version's append that ends like a split one is invisible to new descriptors.

## 5. Calls see the current entry

A directory's inode stands for its id, and all callers share its refresh. The service takes only paths, so each change and listing first looks its directory up, and a delete names the version that it saw before that.
A lookup does so only while the directory is open, and in the same round trip. From a working directory, it can therefore read a replacement for one TTL. The verification gives up after 0.5 s, so that an ancestor's
shard blocks nothing. A condition on the parent's id in the servers would close both gaps, and save the round trip.

**Built and reverted:** to verify the parent in each lookup that finds an unknown child, in the same round trip and for at most 20 ms. A working directory then no longer read its replacement. The additional lookup costs a `stat` 6 to 18% in
latency. But a lookup does not say whether its call began at a path, and it can only fail. Linux does not repeat a `mkdir` whose last lookup gets `ESTALE`, so `mkdir run/a` failed after `run` had been replaced. Beside 170 replacements a second,
9% of the calls of `stat` and `open` by path got `ESTALE`, against none. `test_working_directory_does_not_read_its_replacement` is expected to fail.

A stale directory is looked up again before a call fails. The first version did not do so for ancestors, and a tester's job stayed stale after `trash restore`.

A create that loses a race opens the winner's file, if the mode certainly allows it. To reply only after the create would have divided the rate of creates in one directory by 3.5.

### Times

A publication has its own time. **Wrong guess:** that a time which moves at `close` only makes git refresh its index. A tester's `git rebase` failed. So a time that `fstat` has reported stays, if it is under a second old.
A backup that starts within that second can miss such a file.

As a stand-in for a change time in each entry, each of 1M files with a mode and an owner got 9 more bytes of attributes. A node then grew by 58 and 63 bytes
for each file, against 43 and 44 (two runs each): a third more memory. A field only for renamed entries would cost less, but training data is usually renamed or copied into place. Clients of 0.3.0 also reject an unknown
attribute flag. So entries have none.

But GNU tar saves each name that is new to it, so only a file that takes a known name needs one. An overwritten file already has the attribute `ridgeway.generation`, which gets the time, in 17 more bytes. A rename onto a file sets that attribute
with one more write, if the source is over a second old. A first `rsync -a` or `cp -p`, and a save through a temporary file, cost nothing more. Still missed are an old file that takes the name of a removed one, a `chmod`, and other clients' renames.

### `access` in a sealed tree

**Open.** With `default_permissions` the kernel never asks. These options were examined in the kernel's source, and not built:

| Option | Why not |
| --- | --- |
| Check all modes in the daemon | The kernel would check none for a cached directory, which opens `--allow-other` mounts. Requests lack the caller's groups and capabilities. The early reply to a create needs the kernel's check |
| Clear the write bits | Root ignores them, and `cp -a` copies them |
| An unmapped owner, which the kernel never lets anybody write | `stat` would be wrong, and the error `EACCES` |
| An immutable inode | `FUSE_ATTR_IMMUTABLE` was found only in proposed patches, and the error would be `EPERM` |
| Never cache sealed entries, and read the caller's system call from `/proc` | It would slow down the datasets, which are read most |

A later trial dropped `default_permissions`, which the first option needs, and which a mount of root without `--allow-other` could seemingly spare. Four of nine related tests failed: `open` no longer
returned the outcome of its create, so `O_EXCL` did not exclude another host. A late reply to each create would repair that, at the cost above, and would leave the mounts of training hosts as they are.

## Cost

`scripts/measure-mount --files 300 --large-mib 128`, and loops of one process. The mounts of 0.3.0 and of this change alternated six times on one cluster: three times with the store on ext4, and three on tmpfs. All had
4 cores of a shared host with a load average of 75 to 95, so equal runs differ by up to a factor of two.

| Per second | 0.3.0 | Now |
| --- | --- | --- |
| `stat`, 64 processes | 41,000 to 65,000 | 46,000 to 68,000 |
| Creates, a directory each | 8,600 to 14,300 | 7,400 to 11,600 |
| Creates in one directory | 1,430 to 1,950 | 1,090 to 1,760 |
| Entries of `ls -U` | 103,000 to 288,000 | 126,000 to 320,000 |
| Entries of `ls -lU` | 1,870 to 2,810 | 1,550 to 4,370 |
| Files of 4 KiB written and synced: ext4; tmpfs | 750 to 1,220; 2,600 to 3,030 | 560 to 780; 2,510 to 3,150 |
| Files of 4 KiB read | 7,600 to 9,500 | 4,500 to 10,600 |
| MiB written and synced | 310 to 520 | 290 to 370 |
| MiB read: ext4; tmpfs | 1,010 to 1,620; 600 to 830 | 930 to 1,070; 680 to 850 |
| One process: creates | 340 to 580 | 230 to 370 |
| One process: overwrites, on tmpfs | 160 to 190 | 110 to 160 |
| One process: renames | 330 to 510 | 260 to 460 |
| One process: removals | 400 to 670 | 370 to 460 |

The changes of one process lose a quarter to a third to the lookup of their directory. The gap on ext4 was not explained; there the new mount always ran second, and on tmpfs first.

Two of those lookups now share a round trip. The kernel looks a name up in the system call that creates it, so that lookup starts the verification if the directory has had a create in the last 0.1 s. An `open` for writing sends it with its probe.
The table has the median latency in µs of 400 calls of one process, in three alternating runs on a busy host, with data and store on tmpfs.

| | 0.3.0 | Before | Now |
| --- | --- | --- | --- |
| Create and close | 662, 782, 739 | 1,020, 1,033, 1,358 | 717, 768, 720 |
| `open` for writing and close | 640, 703, 733 | 1,095, 1,156, 1,131 | 642, 816, 843 |

A removal keeps its round trip, since it must see the version before the verification. Renames were not changed. Locks stay at about 11,000 pairs a second, against 550,000: a pair is two requests of 45 µs, and the kernel can keep
locks only for all inodes of a mount or for none.

## The model test

`test_mount_fault_model.py` makes one random call at a time in seven processes on two mounts, with kills, children, locks, mappings, repairs, a full store and refused commits. Another of its tests appends concurrently.
Nine fixes were undone one by one, and it failed each time: locks by id, the discard of a failed overwrite, errors by handle, `ftruncate` after a kill, a child's close, a mount's own appends, repairs, split appends, and the
invalidation after a failed write.
