# Assumptions that the manuals of Linux and OpenSSL contradict

A model's review of 0.2.0 compared each system call with its manual. None of these had lost data.

| Fault | Fix | Rejected |
| --- | --- | --- |
| A replaced snapshot was truncated in steps of 4 MiB, to keep discards short, although it was open elsewhere. A reader of 15.4 MB got 2.9 MB and no error | Truncate only if the kernel grants a write lease, which proves that there is no other reader. The node's own last reader frees the file in steps at its close | Counting the node's own readers misses `cp`. Never truncating brings back the long discards |
| The start waited silently for a lock on every file of the directory | Only log segments get asynchronous writes, so it waits only for those, and logs the path | Ignoring foreign locks by their process id: `F_OFD_GETLK` returns one lock, so a foreign one can hide that of a write in flight. An exclusive lock for the writer would not cover a killed 0.2.0 |
| The event loop waited for that lock at a segment's first write | The thread that opens the segment tries the lock once. Without it, a thread writes that segment | |
| A short `O_DIRECT` read was continued at a misaligned offset | Read the partial block again, and stop without progress | Taking every short read for the end of the file |
| One refused submission disabled io_uring for good, without a log line | The next write overwrites the refused request. Refusals 1, 2, 4, ... are logged | |
| `SO_REUSEPORT` was set after the first `bind`, for UDP and for TCP | A socket without the option tests the port, and an abstract socket excludes a node that starts at the same time | The test alone leaves a race. The new test showed that 0.2.0 had one too: two nodes could share a TCP port |
| A foreign socket that joined the UDP group took the index, and the datagrams, of the next shard's queue | Bind all 256 sockets at the start, but at most a sixteenth of the descriptor limit | An eBPF map of sockets needs a privilege. Clearing the option afterwards is undocumented |
| `SSL_write` was repeated with a greater length, and `SSL_read` followed a fatal write, to find an alert | Repeat the length. The socket layer reports a failed send through the next read, so the alert stays readable. After any other write error, nothing is read | Failing at once loses the alert that says why credentials were refused |
| A path that is not UTF-8 in an event's `string` would abort every replica of the controller. No caller passed one | Free text is `bytes`, which is equal on the wire. The controller also quotes invalid text, for replicas of 0.2.0 | |

A foreign lock on a log segment still delays a start, because it may hide a write in flight. On a file system without leases, a removed file is freed at once.

**Tests.** Nine cases in `LinuxFileSystemTest`, `AsyncFileWriterTest`, `PortGroupTest` and `TlsConnectionTest` fail without the fixes. A seccomp filter stands for a
file system that refuses misaligned reads. The test of the repeated length passes either way, because OpenSSL 3.0 accepts a greater one.
