# The dashboard made a node purge its trash

**Found by** a model as tester of the operator's tools.

**How it showed.** A node of 128 MiB had 9,000 partitions with paths of 385 bytes. One open page took it from 91 to 119 MiB, and 28 slow readers to 281 MiB. Each time it purged all 5 trees of its trash.

**Cause.** Nothing bounded the number of partitions. Each request built a tree of JSON values, and each of 32 connections kept its own body. The memory account took all that for lasting memory.

**Fix.** The partitions take at most 1/64 of the memory limit, and the page says if it omits some. They are formatted once for each snapshot, row by row, and freed 15 s after the last request.
The unsent responses of all pages, `/metrics` and `/trace` too, take at most 1/32, and the oldest connections are closed beyond that. Both amounts count as transient, as a snapshot's pages do, so they start no purge.
The tester's script now peaks at 114 MiB with 28 readers, and all trees stay.

**Cost.** A node of 128 MiB shows about 13,000 partitions with short paths, or 4,000 with paths of 400 bytes. The dashboard's transient size is an estimate, three times its JSON, so while a page is open the state may grow by up to about 5% of the limit beyond the soft limit.

**Not changed.** `status` has no list of partitions, its queries are paced, and its replies count as client buffers. The nodes' reports, which the dashboard and `top` collect, are neither bounded nor counted. That was only read, not measured.

**Test.** `test_slow_readers_neither_exceed_the_limit_nor_purge_the_trash`.

**What the fix broke.** The data is freed after 15 s without a reader, and readers do not wait for another's refresh. So a model as tester got 503 in 2 of 4 concurrent first requests. The next poll succeeds. This is open.
