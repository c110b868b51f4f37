# What a bulk load and 100,000 routes cost the control plane

## Elections without a fault

The load of 3.8 billion entries had 1,626 elections, of which the balancer explained 348. We guessed at election timeouts under steal time.

A load of 8 million entries into 16 nodes on three cores had 117 elections in 71 s. **All were transfers; none followed a timeout.** The nodes logged 92 `leader_starved`, no `leader_unreachable`, and three moves by the balancer.
The starvation detector had one threshold for handing over and for declining. So under a shortage that all nodes share, a leadership went to a follower that was barely better, or idle on the same cores, and placement returned it later.
The large run's loaders shared the servers' cores, so this is the likely cause there too, beside [slow clients](clients-move-no-leader.md). It was not traced on that cluster, and neither was its write pause of 1,058 ms.

Twelve of the 13 failed migrations here found their destination busy, as nine in ten did there.

## The planner

The balancer's real policy on a synthetic map, on a busy host. Rounds are at least 15 us a route apart.

| Nodes; routes | Round: idle | With splits by size | With uneven shards too | Least interval | Cores |
| --- | --- | --- | --- | --- | --- |
| 384; 20,500 | 41 to 62 ms | 54 to 95 ms | 114 to 194 ms | 333 ms | 0.12 to 0.58 |
| 1,000; 100,000 | 294 to 375 ms | 355 to 553 ms | 622 to 934 ms | 1,550 ms | 0.19 to 0.60 |

Only the first round, which builds the history, exceeded half a core; the others took at most 0.47. The event loop's copy of the map and the reports takes about 1 ms. So the planner is unchanged, and the earlier
extrapolation of 0.75 cores had ignored the interval. What does grow is its reaction time. A third of a round is sorting and searching the paths, and another third the dense counts of `ComputeConcentration`.

## The benchmark

Its model of 3.8 billion entries took 2,924 MB and 14 s, mostly for paths in a string that doubled. Storing only each name would cost the generators a cache miss for each ancestor.
Instead, a path that is a prefix of another shares its bytes: 1,163 MB and 7 s, with equal paths and an unchanged lookup.

One loader created all directories. An experiment divided them by index, which needs a barrier at each depth. They are now divided by subtree, which needs none.
