# A reader got zeros beside an overwrite on its mount

**Found by** a model as tester, without any fault. Two processes rewrote a file of 41 bytes, and two read it. 18 and 4 of 26,000 reads returned 41 zeros.

**Cause.** A read that the kernel had sent under the former size arrived after the draft's truncation, and got an empty reply. The kernel pads the page, and keeps its size during a truncation. The reader copied the page under that size, or under that of the next write.

**Fix.** The mount keeps the draft from before a truncation until the next change. A buffered read at or beyond the new end can only overlap the truncation, so for 1 s it gets the former bytes, and its pages are invalidated.
The same load then gave no zeros in 24,967 and 25,300 reads. Kernels before 5.17 also read pages beyond the end, and keep the former behavior.

**A regression of that fix,** found by a model as tester: no timer ended the 1 s, so `ftruncate` of an idle descriptor left a full store full. A timer now does. The file's next change first closes the former objects,
and a change that gets `ENOSPC` closes those of all files and is repeated. To keep a draft only beside another readable descriptor was rejected, since threads can share one.

**Not covered.** The last page of a truncation to a size within that page. Former bytes beyond its end could reappear in a later hole.

**Tests.** `ReadThatOverlapsATruncationGetsTheFormerBytes`, `test_ftruncate_frees_unpublished_bytes`.
