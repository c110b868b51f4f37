# Other credentials bypass a flood in the kernel

**Problem.** A shard's overload stands in its socket, which is first in, first out. One team's flood therefore delayed every other team on that shard, and the replica asked them all to slow down.

**Choice.** `FloodDetector` counts the credentials of consecutive full batches. If a backlog lasts 20 ms and has several, the largest one with a quarter of it is a flood. The steering
program then keeps that credential in its socket, and sends all others to a free one, whose job has an equal share. Their frames are left out of the standing delay, and their replies state no send interval.
A second flood shows as a backlog of the bypass, and moves back. A flood is forgotten 2 s after its last backlog. Nothing is counted without a backlog.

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

Two later changes, each by itself. The real runs are single ones, with real-time priority:

| Change | Real node: victim's p99 in ms | Simulator, three replicas and no relays: p99 beside the flood over the quiet p99, ten seeds |
| --- | --- | --- |
| A lone credential is a flood after 500 ms. Before, a victim's first requests waited in the backlog, and got a send interval | Lookups 14 to 2.1; writes 281–522 to 53 | 0.9 to 2.1 |
| Bypassing lookups have their own `ReadService`, where they had waited for the flood's part of each round | Lookups 0.80, against 0.42 without the flood | 0.95 to 1.14 |

We also gave bypassing writes half of the log's admissions, and removed that again: their p99 was 281 and 522 ms with it, and 329 without. The trace showed 3 ms in that queue.

## Writes at the log

That removal was premature. The log's queues take turns by directory, so a flood into 200 directories leaves another team a turn in 200, and its writes are refused. Bypassing writes now skip those queues, while the log holds less than 1.25 windows.

| Victim's write p99 in ms | Quiet | Before | After |
| --- | --- | --- | --- |
| Simulated, 800,000 creates/s, syncs of 1 ms | 3.9 | 727 | 18 |
| The same, syncs of 4 ms | 11 | 821 | 30 |
| One real node, 130,000 creates/s, on a busy host and without real-time priority | 5 to 6 | 56; 93 | 77; 151 |

The real runs show no gain. That node lacked CPU time, and its writes waited 0.5 to 19 ms for the log on average.

## What stays open

- Beside a flood of creates, another team's writes still wait for the full log: at least 64 KiB, or about 1,000 writes.
- Once relays spread a flood, the other team's lookups take the relays too. The simulated p99 was then 2.3 ms for both teams, against 1.3.
- A flood from many credentials, none with a quarter of it, is not detected. Requests over TCP have no bypass.
