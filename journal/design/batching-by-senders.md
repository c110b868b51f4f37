# Batching follows the number of senders, not the rate

**Problem.** A loop that polls at an interval saves wake-ups, but slows a few synchronous clients, whose rate depends on their latency. 0.2.0 batched above 10,000 requests/s,
noticed when that lowered the rate, and then refused to batch for 500 ms. A short burst looked the same. So a load that began just after one, as the benchmark's does, ran unbatched for half a second: in an
earlier trace, the first second had a lookup p99 of 17 ms, against 3.7 without the backoff. One stall of 10 ms also ended the batching.

| Option | Result |
| --- | --- |
| Always batch, as the prototypes did | A quiet lookup would take about five intervals. Not acceptable |
| An interval that grows with the rate | Calculated: four synchronous clients settle where the batching begins, at about a third of their rate |
| The requests in flight (Little's law) | An open load of 20,000/s has three in flight, and so do three synchronous clients |
| **Distinct senders in 10 ms** | Batching does not change this number, so there is no feedback, and no need for a mode or a backoff |

`BatchPacer` sets one of 1,024 bits for each sender. The interval grows from 0 at 60 senders to its maximum at 120, and the count decays with a half-life of 50 ms.
Three tuning constants replace five, and one number replaces the mode and the backoff.

**Cost.** A few clients that pipeline many frames no longer make a node batch. It then spends more CPU on wake-ups and commits below saturation, and answers sooner.
They also do not activate the I/O thread.

The simulator does not run this policy. It alternates each loop between both extremes every 500 ms, which covers more of the code that depends on the interval.
