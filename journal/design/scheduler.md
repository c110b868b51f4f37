# One scheduler

## Problem

The event loop of 0.1.0 had four separate work budgets: 32 datagrams from each socket, 8 from one overloaded socket, 128 lookups for
each read queue, and 4 to 16 KiB of applied entries. An iteration ran all of them and sent its output at the end. So a confirmation
for another node waited for the sum, up to a millisecond. Only one overloaded socket was remembered, and the throttle and the drop of
stale datagrams were in Linux code that the simulator never ran. Nothing said which task had caused a stall.

## Decision

Work whose amount depends on the clients is a `Job`. The loop runs slices of jobs for 50 µs, and then polls again. Peer messages,
timers and completions run between slices.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Order | Start-time fair queueing on measured time | Deficit round robin gives the same shares, but a job that wakes waits for a whole round, and it needs a quantum. A node has about 20 jobs, so the linear search for the minimum is cheap |
| What a job is charged | Its slice and the sending of its output | The slice alone: `sendmmsg` is two thirds of a lookup's cost, and would have been free |
| Receive livelock | Receiving has an eighth of the share of answering | A strict priority for answering: TCP clients could then starve a shard's datagrams. With equal shares the loop accepts four times what it answers |
| Naming a long task | The `typeid` of its callback, which names the enclosing function | A name or a source location at each of about 100 call sites |
| The simulator's CPU | A slice delays the next slice by its charge | Delaying all events of the process: they would have to be queued again for each slice |

`OverloadScenarioTest` floods two shards of a node with seven times its capacity, and checks the shares and the third shard's latency.

## Not done

The refusals are still where they were: the stale drop, the sampled shedding of costly frames, and the byte bounds of each queue. One CoDel controller for
each queue needs the client to follow the load that a server states, and belongs with that change. Heap compaction and reclamation still have timers of their own.
The scheduler's effect on `peak` was not measured by itself.
