# A cold client of a large cluster loads few bytes

## Problem

On 384 nodes with 20,500 routes, a new client made 15 route queries of 28 datagrams each. Half of each reply was the locations of 256 shards, again and again. Its first lookup waited for the first such reply.
Any route change discarded all of a node's encoded [scopes](client-routing.md), and a client's cache was emptied above 65,536 routes.

## Options

| Option | Result |
| --- | --- |
| Ask for each route at its first use | Not built. A client of `peak` touches most partitions within minutes, so about half of its requests would need a query |
| Only leave out the known locations | Computed: 330 KB instead of 735 KB. A route has 16 bytes |
| Hints that the first reply corrects | The corrections cost more than the routes: 119 bytes for each reply in `ColdClientTest`, against under 30 |
| Hints with keys of 32 bits | 200,000 routes have about five colliding pairs. Computed for 4 billion entries: 57 ordinary directories that collide with a route |
| Hints with keys of 36 bits, which lookups never correct (chosen) | Half a byte more, and a sixteenth of the collisions |

A *hint* is a route without its directory id and version. Those only serve forwarding records and the choice between two versions. The keys are sorted and Rice-coded, and a shard id takes 9 bits.
Any exact route replaces a hint. A write gets the exact route with its first reply. An obsolete hint leads to the former owner, which answers from its node's table.

A table that fits one scope (1,200 routes) is still sent exactly and with the first query, so small clusters behave as before. Of a larger table, the first query gets at most 16 routes, and its reply is about one datagram. A query lists the shards whose locations
the client has, and addresses are binary.

## Results

A synthetic table in 13 datasets, with 53 routes for each shard, and one client that routes 20,000 uniform keys through the real table and cache. The cache's limit is the former default of 65,536.
"4" means four fragments for each directory, cut at arbitrary hashes. Times are CPU time on a busy host.

| Routes | Queries, before and after | KB | First reply, bytes | A change and a query, ms |
| --- | --- | --- | --- | --- |
| 20,500 | 20; 23 | 735; 106 | 37,982; 615 | 18.9; 0.21 |
| 20,500, 4 | 18; 16 | 519; 126 | 29,109; 704 | 1.1; 0.10 |
| 70,000 | 6,140; 2,235 | 224,023; 886 | 38,309; 520 | 21.1; 0.28 |
| 102,500 | 12,259; 8,308 | 461,414; 2,421 | 32,268; 443 | 24.0; 0.23 |

The row with fragments missed the aim of a fifth, since a cut takes 36 bits. So the split planner now takes the roundest hash between two samples, whose zeros are left out. That gain was not measured.
The default limit is now 262,144, so the last two rows need a smaller setting. Computed for 25,000 clients on 384 nodes: 1,500 queries for each node, or at most 0.3 s of its time.

On six real nodes with 9,600 routes, 1,000 clients of `peak` got no redirect before or after, in two runs each. They made 7.1 queries instead of 4.9. The nodes' CPU time for each operation was 134 to 139 us
against 129 to 130; the builds differed in other changes too.

## Wrong guess: a second query is cheap

At first, every table began with 16 routes. But the 25,000 clients of `peak` then all loaded the rest at their second lookup, in the run's first second. That window's lookup p99 was 18 to 48 ms instead of 1.6
(inferred from the query counts, not bisected). So a table of up to 1,200 routes, about 14 KB, now precedes the first answer again. A larger table still has that burst, with a fifth of the former bytes.
A background load after the first answer would avoid both, and was not built. A client whose cache is smaller than such a table reloads all of it at each miss, as in 0.2.0.

## Details

- A scope is now one aligned hash range, not a slice of an encoder of 16,384 routes. That bounds a query's work by 1,200 routes for each level, and lets a change discard only the scopes that have it.
  Scopes are three quarters full on average, so a client of 0.2.0 makes about a third more queries.
- A directory with many fragments used to repeat all of them in each of its scopes. They are now limited to the scope's range.
- That exposed an old flaw: the first query of a write hashed its name before the client had the seed. It now sends the path.
- The cache evicts the oldest scopes together with their routes. Evicting routes alone would leave their scopes covered, and send lookups to an ancestor's shard. If scopes cause the evictions, the client asks for small ones.

## Cost

A path with a colliding prefix costs a redirect at each use, and makes the client relearn the other route. With 20,500 routes, that is one prefix in 3 million.

## The burst was mostly page faults

With 3,125 cold clients in a generator, a run on separate machines was 400 ms late. To reproduce that, 1,667 clients started at 25,000 lookups/s on one core, against three nodes with about 1,800 directories of four fragments.
Each client made 8 queries. The generator was 3.3 s late: 38% of its time went to zeroing new pages, and 14% to inserting routes. A hint took a whole route of 32 bytes, and its directory 40 more and an allocation.

New hints now stay in a `HintTable`: 8 bytes for each fragment, and a slot of 8 for each directory. The first change of a directory moves it to the ordinary table, so nothing else had to learn of the second form.
`HintTableTest` compares a cache with and without it under random changes and evictions.

| Alternating runs | Greatest lateness, ms |
| --- | --- |
| Before | 3,290; 2,657; 2,814 |
| After | 354; 277; 200 |

| Option for loading less | Result |
| --- | --- |
| Small scopes until a client has missed several times, or growing ones | Not built. It helps only a client that uses two or three routes. One of `peak` needs the whole table within a second anyway, and a node caches no small scope |
| One large scope a second, and small ones between | Not built. Computed for 3.2M/s: about half of all lookups would need a query for 20 s |

So a client still loads a whole scope at each miss after its first. A reload expands the scope's directories to their former size. Each located shard also takes about 1 KB, which was not reduced.
