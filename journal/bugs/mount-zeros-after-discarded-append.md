# A reader got zeros after a refused append

**Found by.** A model as tester saw one incomplete record beside a refused append, and no zeros with one appender. The developer repeated that with three. It is not proven that the tester's read had this cause.

**Symptom.** With three appenders whose `close` a quota refused, 11,106 of 49,000 reads on the same mount ended in zeros that nobody had written.

**Cause.** The kernel ignores a smaller size in a reply that overlaps an extending `write`. So it kept the size of the discarded bytes, each further append extended that size, and it padded the short reads.

**Fix.** An append beyond the draft's end shows that state. A read of the end then fails with `EIO`, for 0.1 s or until an append has the right offset, or a reply with attributes overlaps no append. A reply that does overlap one waits up to 0.1 s, so that the appends drain.

| Three appenders, 12 s for each run | Reads with zeros | With `EIO` | Right |
| --- | --- | --- | --- |
| Before | 11,106 | 0 | 37,894 |
| Fail only during such an append | 788; 2,714 | 762; 905 | 22,960; 28,372 |
| Hold the read for 10 ms, and fail if an append arrives | 1,439; 2,635 | 1,411; 1,530 | 8,106; 9,064 |
| Fail for 0.1 s | 0; 2 | 575; 603 | 0; 372 |
| That, and delay all attributes until the appends have drained | 0; 0 | 642; 585 | 1,841; 1,998 |
| **As described above** | 4; 2 | 185; 201 | 18,163; 16,170 |

**Wrong guess:** that Linux asks for the size before each append. It does not, so the wrong size also outlives sequential calls, and the last but one variant gave `test_random_calls_under_faults` a spurious `EIO`.

**Still open.** The mount cannot see a `write` before its first request, so a read in that window can still get zeros. A private view that keeps the refused bytes would be exact, but open readers would never return to the published ones.

**Tests.** `ReadIsNotShortWhileAnAppendKeepsTheSizeOfDiscardedBytes`.
