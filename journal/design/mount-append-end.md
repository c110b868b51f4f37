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

## Cost

Median latencies of three alternating runs on a busy host, whose equal runs differ by up to a factor of two.

| | Before | Now |
| --- | --- | --- |
| `open`, an append of 101 bytes, `close` | 12.6, 12.9, 14.5 ms | 15.2, 16.4, 14.0 ms |
| One such `write` | 61, 35, 32 µs | 66, 82, 36 µs |
| A `write`, and a `close` in another thread | 13.0, 15.5, 11.8 ms | 10.7, 18.1, 13.3 ms |
| The first row, with the mount in its own PID namespace | 12.2, 11.8, 13.6 ms | 16.3, 22.4, 17.2 ms |
| The same with 200 kB | 15, 10, 18 ms | 261, 264, 267 ms |
