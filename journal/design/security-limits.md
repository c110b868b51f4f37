# The security limits that stay

A review by a model listed the [limits](../../docs/security.md#limits) of the security design as bugs. None lets a client without credentials read a name or change the namespace. Each was checked for a small and safe fix, and none has one.
The options were reasoned through, and not built.

## Modes and the mount

| Limit | Option | Why not |
| --- | --- | --- |
| Servers enforce grants, and not modes | Check a user id in each request | The client would state it, so it would stop only honest clients, which the kernel stops already. A trusted id needs a credential for each user, which grants are |
| With `--allow-other`, all users act with the mount's credential | A credential for each user | A new feature. The mount checks the modes for them, and the option is off by default |
| Objects get the mount's umask. With 022, the object of a file of mode 600 has 644 | Create objects with the file's mode, or with 600 | Mounts, fsspec readers and the collector of other hosts and users must read and delete them. A later `chmod` could not follow either: an object is shared by clones, and the servers never reach the store. With a umask of 077, a run gave objects 600 and directories 700, so an operator can have that |

A mount by a user other than root is still untested. `/dev/fuse` had mode 600 on the test machine, and the command failed with that cause in its output.

## Keys

| Limit | Option | Why not |
| --- | --- | --- |
| A node's credentials or a ticket key can act as any client | Sign each ticket, or each request | A node holds the entries and votes, so it can forge any answer without impersonating anybody. A signature takes [72 µs to verify](datagram-security.md), against 13 µs for a whole lookup |
| A replaced ticket key stays valid for 9 hours | Retire it at once | That is the 8 hours of its last ticket and a margin. Retiring makes every client handshake in the same second, each day. `--retire-previous` and the revocation of a node do it when there is a cause |
| A node that is cut off accepts revoked credentials | Refuse all clients after a silence | It then has no quorum, so it answers no linearizable read and commits no write, unless most of a shard is cut off with it. `revoke` fails in that case, and names the nodes. Refusing would make every request depend on the controller |

The encryption of disks is left to the block device.

## Without credentials

| Limit | Option | Why not |
| --- | --- | --- |
| A flood fills the receive queues | Filter in the kernel | The kernel has no key, and a ticket is in clear text, so a filter could be copied from any datagram. No process can defend its link; that is the firewall's job |
| A flood takes the handshake slots | A limit for each source address | A NAT or a host of many containers has thousands of real clients behind one address, and they start together. A slot is freed after 5 s, peers have slots of their own, and clients with a ticket need none |
| A captured read can be replayed | A window of nonces for each client | A node keeps no state for a client, which is what lets it serve 25,000 of them and lets them change nodes freely. The reply is encrypted, and goes only to a validated address or is at most three times the request |
| `/metrics`, `/health`, `/trace` and the nodes' addresses are public | A token for each | The pages listen on loopback by default, and hold no path or name. A token would break existing scrapers and health checks. A client needs the addresses before its handshake, to spread the handshakes of a mass start |
