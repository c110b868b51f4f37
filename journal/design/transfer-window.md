# A transfer's window shrinks only for its own queue

**Problem.** After the [loss of a quarter of the hosts](layout-on-separate-machines.md), 4 of 18 replicas of about 550 MB took 55 to 87 s to rebuild under load. The others took 17 to 29 s, and the pacing allows 17.
The window shrank to two blocks whenever a round trip exceeded twice the shortest one plus 5 ms. On that network the shortest took 2 to 3 ms, and one to a host with much steal time tens of ms, whatever the transfer did.
Two blocks in 40 ms are 6.5 MB/s. This explanation is computed; the window was not recorded.

| Option | Result |
| --- | --- |
| A larger target delay | Not built. A busy receiver on a fast network would get 16 blocks at once |
| Forget the shortest round trip after some seconds | Not built. On a slow link, the transfer's own queue would become the new minimum |
| **A lower bound from the fastest block** | Chosen. A block's whole round trip bounds its time on the link. If the link can carry the window in 30 ms, a longer delay has another cause |

The bound is only what the slowest pacing needs, one block in 4 ms, and at most 8 blocks. A link below about 100 Mbit/s keeps two.

**No gain has been shown.** The only run with the change at that size had 64 hosts and a median round trip of 14 ms. Its 96 rebuilds took 22 to 90 s, the slowest as long as before, on a network with three times the delay. There, a block's
round trip of 10 ms or more gives a bound of only three blocks. Subtracting the header's round trip from it would give more, but the lookups' median already doubled during that rebuild.
