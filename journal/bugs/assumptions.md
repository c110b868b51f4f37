# What the runtime and the log assume of Linux and the libraries

`src/runtime/linux`, `src/runtime/security`, `src/storage` and the daemon were read against the documented
behaviour of the calls that they use. "Run" marks what was also tried on real processes.

## Faults found and fixed

| Assumption | Fact | Fix |
| --- | --- | --- |
| A node knows the revocations and ticket keys before it serves | It installs them from its stored map before the loop runs (run). But it tolerates a missing or damaged map, and then served its replicas with no revocations and with the initial ticket key, until a peer sent the map | A node without a map refuses every client frame |
| Rotating the ticket keys locks out a revoked node | The old key stayed valid for 9 hours, and whoever has it can mint any client's ticket | `rotate-ticket-keys --retire-previous`. Under load on 8 nodes no request failed, and the longest stall was 3.3 s (run) |
| `SO_RCVBUF` gives the 4 MiB that it is asked for | The kernel silently caps it at `net.core.rmem_max`, which is 208 KiB on Debian 12. The development machine has 4 MiB, which hid this | The package installs a `sysctl.d` file, and a node that gets less logs a warning |
| The host name resolves to an address that others reach | Debian's `/etc/hosts` maps it to 127.0.1.1, so the documented `host configure` refused to run on a stock host | It advertises the source address of the route to the seeds (run) |
| `0.0.0.0` receives for the advertised address | Not if the host name has only an IPv6 address. The node started, and nobody could reach it | The default wildcard follows the advertised family; an explicit mismatch is refused (run) |

## Checked, and in agreement

| Subject | What the code does |
| --- | --- |
| `fdatasync` | It covers the file size, so appends need no `fsync`. A failed sync may have dropped the dirty pages: the log never repeats one, and the node exits. Only a write that failed with `ENOSPC` is repeated |
| Directory syncs | After each creation and rename that recovery relies on, and for each parent of a new data directory. Key and configuration files are written, synced, renamed, and their directory synced |
| Restart after a process crash | What recovery reads may be only in the page cache, so it syncs the newest segment, the spares and the directory before it acknowledges anything |
| Short transfers, `EINTR` | `pread` and `pwrite` loop. TLS allows partial writes, and sends with `MSG_NOSIGNAL` |
| `recvmmsg` | A datagram with `MSG_TRUNC` is dropped. The name and control lengths are reset before each call |
| `sendmmsg` | It stops at the first failing message, which is skipped; a refused segmentation offload is repeated as single datagrams |
| ICMP errors | Only clients set `IP_RECVERR`. They drain the error queue, act only on `ECONNREFUSED`, and repeat a `sendto` that reported an earlier datagram's error. A node's unconnected socket receives none |
| Multi-homed hosts | On a wildcard socket a reply leaves from the address that the request came to (run: a second address, 127.0.1.1, and IPv4 on a dual-stack socket) |
| Client buffers at the default limit | With `setsockopt` capped at 212,992 bytes by a preloaded library, 300,000 creates and lookups and scans of 16 fragments had no drop and no timeout (run, on loopback only) |
| AES-GCM nonces | Each sender counts up from a random point, with a direction bit. Two sequences under one key overlap with a probability of about their length over 2^95. A key is replaced after 2^24 requests |
| `fork` | A Python child opens a new client, with a new identity, ticket and nonce sequence, and leaks the inherited one. A lock keeps `fork` out of OpenSSL's initialization |
| Background threads at exit | `ridgewayd` does not call `StopBackgroundThreads`, and need not: after the loop it calls `_Exit`. After a failed start, a job owns its data, and the file system outlives the loop |

## Limits that remain

- A node that was down or cut off during a revocation accepts those credentials until it reaches another node.
- A node that has no map yet issues tickets under the initial key. After that key is gone, such a client
  loses 1 to 2 s before it fetches another ticket.
- Where the file system has no direct I/O, a restart after a failed sync can read pages that the disk never got.
- An address has no scope id, so IPv6 link-local addresses do not work.
