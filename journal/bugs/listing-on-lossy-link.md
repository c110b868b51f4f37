# A listing timed out on a link that drops part of each burst

**Found by** the clients tester, a model. Behind a queue of 20 KB, or with 10% of the replies lost, `list` of 3,000 files failed with `unavailable`. Lookups and writes worked.

**Cause.** A page is a burst of datagrams, and one lost fragment loses it. Each retry asked for the same page.

**Fix.** From its second timeout on, a request asks for at most 128 entries, and then for a third as many each time, unless the shard has stated an overload. The scan's next pages
start at that size, and grow by an eighth each. The two listings now take 0.2 and 0.7 s.

**Rejected.** A change to TCP would make every waiting client start a handshake during a failover or an overload.

**Tests.** `LossyScanTest`.

**Cost.** After a failover or an outage, a scan can read about 40 small pages. The listing of the trash itself, and an entry with many locations, still need a large reply.
