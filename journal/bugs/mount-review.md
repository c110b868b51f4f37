# Bugs that a review of the mount found

A model that had not written the mount read it, and wrote `test_mount_concurrency.py`. Each test below failed before its fix.

## `stat` returned an old mode and time

With eight threads calling `stat` on one file, a ninth saw the attributes from before its own completed update within four updates. The daemon's reply was right.
But the kernel numbers each change of an inode's attributes, and discards those of a reply if the number has risen since the request. So of two concurrent lookups, the first
reply wins, although the second request may have started after the update. A change of the size was safe, because it makes a new inode.

| Option | Result |
| --- | --- |
| No caching of a file's attributes | A second FUSE request for each `stat` and `open` |
| A new inode for each version | Another host's `chmod` would drop the pages and the locks |
| **Invalidate the attributes when the daemon's entry changes** | Chosen. One system call for each change. The kernel then discards all earlier replies, and asks again |

The notification must precede the reply, so it bypasses the queue of replies. The daemon's own entry could also go back, when replies of the service crossed; such a lookup is now repeated
under the node's lock. The kernel takes the reply to `SETATTR` unconditionally, so that reply is not cached.

## A rotated log lost its appends

After another host's append, the open file's inode is detached from its name. This mount's own `rename` moved only the attached inode, so the writer's `close` failed with `ESTALE`. Likewise after
`unlink`. The node table now indexes open nodes by the entry's id, and both calls act on all versions.

## Only the mount's reads followed a repair

A write or a truncation copies or merges objects, and failed with `EIO` if a repair had replaced them since the `open`. So did an idle appender whose objects another host had merged.
All three now share the reader's recovery. fsspec's readers did not follow a repair at all, and now use the same rule.

## A killed overwrite destroyed the former contents

The kernel closes the descriptors of a killed process, and a close publishes. So a preempted `torch.save` replaced a good checkpoint with half of a new one. ext4 does that too,
but the mount is specified to leave the former contents.

FUSE does not say why a descriptor is closed, but `/proc` has the exit code of an exiting thread. Reading `/proc/PID/stat` waits for an `execve` of that process, which can itself be waiting for the
mount to close a descriptor. So the mount first reads `status`, which takes no such lock, and goes on only if the thread has released its memory.

Only changes that start with the truncation of a non-empty file are discarded. Appends, writes in place and a new file's bytes destroy nothing, and a log or a database expects them to outlive
the process. The cost: a killed program that opened an existing log with `"w"` leaves the former log. A shell's `>` is not affected, since its `dup2` and `close` publish the truncation at once.
A killed child that had only inherited the descriptor discards nothing, because the decision waits for the last descriptor.

## Suspected, and not bugs

- The daemon's limit on open files: the command line raises it.
- A full quota, a seal, a missing grant and a lost reply each gave the documented error.
