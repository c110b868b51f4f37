# Where an append ends

A `close` must publish each `write` that has returned, and no part of one in progress, or another host's append can come between the parts. The kernel splits a `write` at a full request, at an uncached page, and at
a page fault in the buffer. No request says that it is the last, and `FLUSH` no longer takes the inode's lock. Options without figures were rejected by reading.

| Option | Result |
| --- | --- |
| Guess from the range | The former rule. A tester got up to 85 fragments in 150 records |
| `direct_io` | It removes only the splits at pages |
| Leave out each other thread's last `write` | A `close` in another thread would confirm bytes that it has not stored |
| Take the inode's lock with `FUSE_NOTIFY_DELETE` | It needs a cached name, and drops it |
| `/proc/TID/syscall` | It waits for an `execve`, which can wait for this mount |
| **Evidence of the end** | Chosen. No fragment in the tester's three cases |

The evidence, in the order of use:

1. The thread makes any request other than a read or a write, or another thread appends. Linux asks for `security.capability` at the start of each `write`, which separates consecutive calls, also of the threads
   of other PID namespaces, whose id is 0. A kernel that never asks gets the former guess.
2. Another request of the same `write` arrives. It is then concurrent with the `close`, which leaves it out.
3. `/proc` shows that the thread has ended, is stopped, waits in `vfork`, sleeps interruptibly outside FUSE and fault handlers, or has computed for 20 ms.
4. 2 s pass after the reply. If `/proc` does not show the thread, 5 ms pass, or 250 ms after a range that looks split.

The last is a clock, so a writer that stalls for that long between two requests can still be torn by a concurrent `close` and another host's append. The wait holds no lock.

A `close` by the writing thread waits for nothing, unless the mount cannot see its id.
