# A running client takes renewed credentials

A client read its credentials once. An expiry, a revocation or a new authority therefore needed a restart of every training job.
Against release 0.2.0, the 12 tests of `test_credential_renewal.py` that were run there all fail.

## When to read the file

| Option | Result |
| --- | --- |
| `stat` before each request | A disk call on the request's path. The file is often on NFS, where that can hang |
| inotify | Sees no change from another NFS host, needs special cases for the symbolic links of a Kubernetes secret, and a user has 128 instances by default |
| Only periodically | A blocking client runs only during its calls. After an idle hour, its first call would fail with the revoked credentials |
| Only after a rejection | Never takes new grants, goes on trusting a retired authority, and all clients make their handshakes in the moment of the revocation |
| Both, on a detached thread (chosen) | No call fails, and the loop makes no disk call |

The period is 5 to 10 s, not 1 s: 25,000 hosts with 64 workers each would otherwise open a shared file 1.6M times a second (calculated). There is no
permanent thread, because a data loader forks, and a blocking client has none otherwise.

A rejection is withheld from the calls until a check that started after it has ended. A limit of one such check a second looked natural, but a call
directly after the repair of the file would then still fail. One check runs at a time instead. If the file system hangs, calls end at their timeout, with
a message that names the check.

## Which file to trust

The first plan was to take any file that decodes. That is not enough. After `rotate-ca`, a file ends with two authorities, and a copy that stops after the
first decodes, but refuses every node that has not restarted yet. A file of another cluster decodes too. So new credentials must first obtain a ticket.

That handshake was first planned on the client's loop. The loop of a blocking client stops between calls, so with one call in 10 s it would never complete.
It runs on the check's thread, with a loop of its own, which also makes the code sequential. It takes the lock of the host cache of the new credentials, and stores
its ticket there: 32 forked workers that were rejected together obtained 1 ticket.

## The change itself

- The client keeps its identity, routes and pending writes. The retry table does not depend on the credentials, so a write still takes effect once.
- The old ticket serves until the new one arrives, and old connections stay open for their replies.
- The host cache changes with the credentials. In the old one, the new ticket would be readable with the old private key.
- A shard checks grants before its retry table. With narrower grants, the retry of an applied write would get `permission_denied`, which promises no effect. The client
  reports `outcome_unknown` for such a retry.
- A forked child used to fall back to the credentials with which its parent had opened, which may be revoked by now. It now falls back to the last that worked, also
  when its file decodes but is rejected.

## Cost

The first call of an idle client whose credentials were replaced and revoked, on loopback, with a lightly optimized build on a busy machine, 10 times each:

| Transport | Range | Median |
| --- | --- | --- |
| Datagrams, with the host cache | 15 to 33 ms, and twice about 215 ms (cause not found) | 21 ms |
| Datagrams, without it | 10 to 34 ms | 13 ms |
| TCP | 12 to 30 ms | 23 ms |
