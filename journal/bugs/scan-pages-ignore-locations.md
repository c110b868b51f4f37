# A page of totals ignored the size of its entries

**Found by** the overload tester, a model. `du` of files with 1,024 locations raised another shard's median lookup from 0.9 to 9.6 ms.

**Cause.** A page ended after 2,048 visited entries, or 24 KiB of output. `du` and `find --server` output little, but decode every location, so a slice took up to 16 ms.

**Fix.** Eight locations count as one visited entry. Such a scan needs up to 128 times as many pages.

**Test.** `PageOfTotalsVisitsFewFilesWithManyLocations`.
