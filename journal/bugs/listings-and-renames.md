# Listings of a directory that keeps receiving renames

## Problem

In `peak` at 3.2M operations/s on 160 servers, 3,990 listings timed out in 40 s, and lookups on the same nodes took up to 9 s. Nodes
served 4.5M pages for about 840,000 listings, and counted 3.6M reads that met an intent. One node spent 40% of its loop on scans for 18 s.

A page that met the intent of another shard's rename was computed again whenever one of its intents was resolved. The hottest directory
received about 400 such renames a second, each in doubt for about 50 ms. So every new attempt met about 20 other intents, and no page was
ever sent. Earlier runs on 128 hosts had 1% of their listings time out, probably for this reason. One host hides it, because an intent
lives for 3 ms there.

## Options

| Option | Verdict |
| --- | --- |
| Ignore intents that were prepared after the first attempt | Wrong: the page could then show a later write and miss an acknowledged rename |
| Wait only for intents within the page's hash range | Enough for a large directory. A directory that fits one page still starves |
| Block new prepares while a page waits | Lets one reader delay renames |
| End the page before the first child in doubt | Built. Such a page waits for nothing, and the next one for at most one child |

A listing takes one more round trip for each child in doubt that it passes.

## Walks

That rule did not help a walk of an ancestor: its "one child" was the whole subtree, with all its intents. In the simulator, with 500
renames a second into `/b/job/output` and a round trip of 15 ms, a walk of `/b` took 3.6 s, until the renames stopped. A page of a walk
now leaves a continuation for each subdirectory with an intent below it, as it does for a delegated one. That costs one round trip for
each level.
