# Readers kept a lost leader for good

## Problem

On 12 hosts with 25,000 clients, a quarter of the hosts went silent. No request failed, but the lookup p99 stayed at 230 to 340 ms for 150 s, also after the rebuild, and 5.4% of the requests timed out.

Followers answer reads, so only a write's redirect ever corrected a shard's location. A reader avoided the lost leader while it suspected it, for 5 s after each timeout. Then it tried again.
With one hedge in 5 s and several lost nodes, most of those lookups waited 210 ms.

## Options

| Option | Result |
| --- | --- |
| A longer suspicion | Not built. The client would still not know the new replicas, and a node that returns would get no reads |
| Locations in the route feed | Not built. Every client would get every shard's changes, and those of 0.2.0 decode the feed too |
| The location in the read's reply | Cheapest, but each queued read would have to keep a flag from its frame |
| **A separate notice** | Each frame [names the shard's recorded entry](client-reaches-a-fork.md), which changes with each election or membership. So the node sees which clients lag, and keeps no state |

A retry always gets the notice. Of first attempts one in 16 does, because a leader transfer makes all clients of a shard lag at once, and a notice costs as much as a reply.

A hedge that brings a new leader is refunded: a lost host led many shards, and each costs one hedge. And a lookup's second hedge may now go to a slow replica, which can be the last one that works.

An idle client hedges through a relay, whose refusal has the location. That hedge was not refunded at first, which one seed of 40 showed.

`ReaderFailoverTest` shows both cases in the simulator, and passes with 300 seeds. This was not measured on separate machines.

## What remains

Lookups that time out at the same moment share one hedge, and the others take 210 ms. A lost follower stays in the location until it is replaced.
