# Starting and stopping nodes from the command line

**Problem.** `cluster start` must be safe to repeat after any fault: killed nodes, paused nodes, an
emptied or deleted data directory. `cluster stop` must never signal a process that is not a node.

| Question | Options | Choice |
| --- | --- | --- |
| When to bootstrap | When node 1 has no data; when no node has data; once, recorded by a marker file | The marker, outside every data directory. The first option starts a second cluster after one emptied disk. The second hides total data loss behind an empty namespace; that is now an error |
| Which process is a node | The pid file alone; a lock that the node inherits; the pid file and `/proc/PID/cmdline` | The last. A pid is reused, and a lock does not say whom to signal |
| When a killed node has released its ports | When `cmdline` is empty; when it is a zombie; when it is a zombie with one thread | The last. The kernel releases the address space before the descriptors, and the main thread is a zombie while other threads still hold them. Nothing may reap it in a container without an init process |
| Supervision on real hosts | One supervisor process in one unit; a template unit for each node | The template. systemd already restarts and logs, and one node can restart alone. `host start` only detaches |

- The wait loop calls `StartNodes` on every poll. A `cluster start` directly after `kill -9` can find
  the process still alive; the next poll then starts it.
- A node counts as up only if `status` reports its current pid, because the previous process at the
  same address stays `up` for a moment.
- Ports are probed before anything is written, so a conflict leaves an empty directory and the command
  can be repeated with another base port.
- `route` is answered from one node's copy of the route table, which lags. `admin split`, `migrate` and
  `merge` therefore wait, for at most 2 s, until the configured seeds show the change.
