# A silent seed or name server failed or blocked calls and restarts

**Found by** the clients, runtime and connector testers, all models.

| Symptom | Cause | Fix |
| --- | --- | --- |
| 12 of 30 new clients timed out with one healthy seed of 16 | Seeds were tried one by one, with a backoff | The survey that [chooses the cluster](client-uses-another-cluster.md) asks all at once, and requests prefer those that answered |
| A call took 20 s with a timeout of 1 s, and so did `close` | `getaddrinfo` ran on the caller's thread, or on one that the destructor joined | `SeedResolver` has a detached thread for each name. A forked child falls back on its parent's addresses |
| A restarted cluster served nothing for 30 s | The node resolved its seeds on an executor that also loads snapshots, and withheld known addresses meanwhile | The node uses `SeedResolver`, and takes the addresses that it has so far |
| At a thread limit, an outage aborted or hung the client | The resolver's thread could not start, and the exception left the blocking client locked | The failure is an error of that resolution. An exception of the interrupt check now abandons the call too |
| After `--retire-previous` and a restart, each command with `--timeout 1` failed | The nodes dropped the cached ticket's datagrams, and the diagnosis takes over 1 s | A ticket from the cache is replaced when its first request has had no reply for 100 ms |

**A mistake in the fix.** At first a seed that had missed the survey got only a random ninth of the retries, even after it had answered. With the two other
seeds dead, `recover-shard` timed out in one run of four. Every second retry now goes to such a seed, and an answer clears it.

**Tests.** `ClientSeedsTest`, `test_silent_seeds.py` and `HostCacheTest.TicketOfAnUnknownKeyIsReplacedWithoutAProbe`.

**Cost.** A seed whose name resolves more than 250 ms after the first has no vote in a new client's choice. A worker whose first request goes to a paused
node may make a needless handshake.

## Opening a client

If all seeds are host names, opening a client waits for the name server, up to its timeout. In Python, that wait held the GIL and ignored Ctrl-C. It now releases the
GIL, and runs the interrupt check every 50 ms (`test_signal_ends_the_wait_for_the_name_server`).

That exposed Python to a fault that C++ already had, as a tester of the fixes, a model, found: in 3% of the processes, a child that was forked while another thread opened the first client
hung. It had inherited the lock of a static initializer. Those initializers now run at load time or under a `ForkGuard` (`test_fork_while_another_thread_opens_the_first_client`).

The fallback on a parent's addresses had never worked. The table was a static variable of a function template, so the writer and the reader each had their own. A
developer, a model, noticed that after making the same mistake. The clients tester, a model, found that a prompt error of the resolver skipped the fallback too.
`test_child_needs_no_name_server` covers both. The fallback also serves a child that was forked while another thread held a lock of `getaddrinfo`.

`test_client_at_a_thread_limit_survives_an_outage` and `test_expired_and_silent_seeds_do_not_hide_a_healthy_one` test two of the connector tester's finds.
