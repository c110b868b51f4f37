# Faults of one node: the workload, and what it found

## The workload

`ridgeway-bench run node-fault` creates its own cluster in network and mount namespaces, and a child process injects the faults.

- Each fault has one 10 s window, so the existing latencies for each shard and window give the faulty node's shards.
- The packet filter of `verify` told senders apart by connection tracking. 25,000 clients and 16 nodes make 400,000 UDP flows,
  above the usual table size of 262,144. Datagrams are now untracked, and matched by port.
- The disk stall is `fsfreeze` of a loop device. A frozen file system below a second loop device would be closer to a stalled
  block device, but would slow that node in every phase. Not tried.

All numbers are from 5 nodes at 20,000 operations/s on a busy host, one run each. Only the large differences mean anything.

| Fault | Slowest write at first | After the changes below |
| --- | --- | --- |
| Pause, cut from all, from peers, outbound | 282, 362, 325, 261 ms | 350, 312, 524, 288 ms, with generators up to 119 ms late |
| Disk stall, kill | 116, 127 ms | 87 ms; not measured on a quiet host |
| UDP cut | 2,243 ms | 242 ms |
| Inbound cut | 446 ms; p99 of its shard 336 ms | 444 and 475 ms; p99 235 and 252 ms |

No request failed. The slowest write of an inbound cut was not traced. The election ends at about 300 ms, and two of the
client's backoffs after that would explain it. The goal of 200 ms needs an election timeout below today's 240 ms, which was not tried.

## A log that stopped for good

The first run never recovered from its kill. Another node's log had been unsynced for 150 s, with no fault on its disk, so it
could not vote. Its ring showed 32,339 submissions and 32,338 completions, and an idle worker. The eventfd's counter was
2 x 32,338 + 1: the kernel had signalled the deferred work, but no completion came of it. Writing to the eventfd from a
debugger completed the write at once. Why the first event yielded nothing is not known; the loop dispatches every event.

A level-triggered eventfd would spin during a real stall. So the writer also polled every 10 ms while a write was in flight, until
[the cause](io-uring.md#a-lost-completion) was removed.

## Blocked UDP

The probes of `PeerDatagrams` run only under load, take 300 ms, and cannot tell a blocked port from a dead peer. `DatagramMonitor`
pings one peer every 50 ms. Without a reply it asks four peers over both protocols, and three rounds that two peers answer over TCP
alone are the verdict. The TCP replies are the clock, so a slow network needs no timeout. They also say whether the peer's own
datagrams pass; if none do, leaders stay. At first all nodes pinged their lowest peer, which raised the idle traffic of the
controller's leader at 80 nodes to 50,728 bytes/s, above the test's limit. With a random first peer it is 48,509.

## A leader that receives nothing

It steps down after 240 ms, and its pre-vote was meant to start the election. But without acknowledgements its TCP connections
stop sending after about 200 ms, so the followers waited for their own timeout from then on. The simulator had no such model, and
passed. With it, a write took 469 to 491 ms. Pre-votes now go as datagrams too, and it takes under 400. On real sockets the
followers then lost their leader within 0.1 ms of its resignation.

## A hedge to a removed replica

With the leader cut off just after it had removed a voter, that replica fetched the entry from another follower, was then no
voter, and held the read until the client's next timeout: 30.3 ms. Letting it count a majority without itself looks safe, but is not
the rule that the model checked. It now refuses reads at once.
