# Other credentials bypass a flood in the kernel

**Problem.** A shard's overload stands in its socket, which is first in, first out. One team's flood therefore delayed every other team on that shard, and the replica asked them all to slow down.

**Choice.** `FloodDetector` counts the credentials of consecutive full batches. If a backlog lasts 20 ms and has several, the largest one with a quarter of it is a flood. The steering
program then keeps that credential in its socket, and sends all others to a free one, whose job has an equal share. Their frames are left out of the standing delay, and their replies state no send interval.
A second flood shows as a backlog of the bypass, and moves back. A flood is forgotten 2 s after its last backlog. Nothing is counted without a backlog, and nothing changes with a single credential.

| Option | Why not |
| --- | --- |
| Move the flood to a new socket | Its backlog of up to 200 ms would stay ahead of the others |
| A fixed hash of the credential to a few sockets | Two teams collide with a probability of one in the socket count, and each socket makes all batches smaller |
| Fair queues in the process | The node would have to decrypt and hold the whole flood, which the kernel now drops for nothing |

None of those was built.

## Results

A victim sends 2,000 requests a second beside a flood of 4,000 clients, on one node with one core. The host was busy, so even the quiet p99 varied from 0.4 to 3.8 ms.

| Flood | Victim's p50 / p99 in ms, before | After |
| --- | --- | --- |
| 200,000 lookups/s, real-time | 32 / 277 | 0.64 / 14 |
| The same, with normal priority | Not run | 0.64 / 5.8, and 0.16 / 3.8 without the flood |
| 1,000,000 paths/s in batches of 64, normal priority | Not run | 0.52 / 3.3, and 0.14 / 2.5 without the flood |
| 150,000 creates/s, into the victim's directories | 407 / 5,436 | 16 / 491 |

In the simulator, with three replicas and no relays, the victim's p99 rises from 1.3 to 1.9 ms, beside a flood whose own is 239 ms (`CredentialFairnessTest`).

## What stays open

- The log's admission queues are by directory, so a flood of writes into many directories still delays another team's writes there.
- Once relays spread a flood, the other team's lookups take the relays too. The simulated p99 was then 5.1 ms for both teams.
- A flood from many credentials, none with a quarter of it, is not detected. Requests over TCP have no bypass.
