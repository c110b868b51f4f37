# What cannot be fixed for writers that do not finish

Three known issues concern an fsspec writer that is killed, left unclosed or suspended. Options without figures were reasoned through, and not built. `test_known_issues_fsspec.py` has an expected failure for what remains of each.

## `flush` stores nothing

Take two programs that write and flush the same bytes. One is then killed, and wants them stored. The other raises in its `with` block, and is promised the former file. At the `flush`, the library cannot tell them apart,
and after the kill it does not run.

| Option | Result |
| --- | --- |
| Publish at `flush` | It replaces a checkpoint with a prefix: text wrappers, compressors and Arrow flush in the middle of a file |
| Only if the path is missing | A reader that waits for the file gets a prefix, and a killed writer leaves one that looks complete |
| Only for appends | Nothing is replaced, but a failed block leaves half a record or half a gzip member, behind which later appends are unreadable |
| Publish under another name | Readers of the directory take it for a part of the dataset, and each `flush` costs an object and a log entry |

The narrowest form was built and dropped: only for an uncompressed append outside its own `with` block, which is how a log is written.

| A `logging.StreamHandler`, one run | Today | That form |
| --- | --- | --- |
| Time for each record | 42 µs | 2,900 µs |
| Of 200 records, stored before `close` | 0 | 200 |
| Of 400, stored after an outage during record 201 | 400 | 200: the failed commit ends the writer, and `logging` swallows the error |
| After `write`, `flush` and an exception in `contextlib.closing` | The former file | The former file and half a record |

The third row could be repaired, by resolving the unknown outcome at the next `flush`. The first and the last cannot.

So flushed bytes and atomic publication exclude each other in one interface. fsspec keeps the second, and the mount has `fsync` for the first. `sys.exit(0)` in a block is the same case: a SIGTERM handler causes it too.

## An incomplete unclosed writer replaces a good file

`torch.save(value, fs.open(path, "wb"))` makes the same calls whether it completes or fails between two writes. Discarding loses the first case's file, so the writer is stored and the former file goes to the trash.
Where a failure is visible, as after a [failed tarfile block](../bugs/fsspec-failed-tar-block.md), the former file now stays.

Under a full quota, the copy [reaches the trash from an ancestor](../bugs/fsspec-replaced-file-under-full-quota.md). If the credential may write nowhere with room, the namespace has room for one of the two contents, and the other remains an object without an entry. A shard operation that replaces a file and moves the old one to the trash
would fix that. It is a new kind of trashed tree, which recovery, backups, the feed and the garbage queue would all have to learn.

## A writer that is suspended inside `close`

The writer checks its staging entry, and then sends its write. If it is suspended between the two for twice `--abandon-after`, its object is freed before the write arrives. Its `close` fails, so no confirmed write
is lost, but the former contents have gone to the garbage queue.

| Option | Result |
| --- | --- |
| Check again, or later | Any check in the client precedes its send |
| Start the write's deadline before the check | It would cover SIGSTOP. The monotonic clock stops with a suspended machine, and `--abandon-after` may be below the deadline |
| The collector raises the file's version first | Sound for an overwrite, which now has `if_version`. But a staging entry would need the final path, a late exclusive create still passes, and each dead writer's entry would fail a live appender |
| Keep the former objects until the check after the write has passed | A second log entry for each overwrite, and a leak after each crash between the two |
| Shards refuse a location that was ever freed | Complete, but that set grows without a bound |
| **The writer locks its object** | Chosen. It tells a suspended writer from a dead one without a clock, wherever the store has `flock` |

The lock is on the object and not on the entry, so a collector can test it after it has removed the entry: either the writer's check fails, or the collector sees the lock. It is shared, because an exclusive one blocks readers on SMB.
The mount already has the descriptor. fsspec opens the object once more; `pipe` of one byte took 1,600 to 2,290 µs, against 1,340 to 2,100, in three alternating runs on a busy host. Only local file systems were tested.

For S3, and an NFS client that has lost its lease, the third option is the one to build if this is ever seen. With the advised several days, a process must stop within microseconds of its send, and stay stopped for a week.

## Scans and caches

`list` and `walk` are no snapshots, and fsspec's caches can serve an old copy, as they do over `LocalFileSystem`. Neither was changed. `export`, `find` and `du` of the command line read a cut, and a sealed tree does not change.
