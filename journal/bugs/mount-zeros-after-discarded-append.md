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

## The remaining zeros

The mount logged each request with its time, and a reader logged each read with zeros. Two or three processes appended beside it.

| Sequence in the trace | Cause | Fix |
| --- | --- | --- |
| The reply to an append, attributes 0.04 ms later, a short read | The `write` had not returned, so the kernel ignored the size. The page with zeros then served up to 35 reads | Attributes correct the size only if the appender's thread has made another request before |
| An invalidation, a write, a read before the draft has its bytes | The invalidation dropped the page that the writer had filled, and the read replaced it. It served 126 reads | The write invalidates its range if it overlaps an invalidation and a read of that range |
| A discard, and a short read before its invalidation ends | Each invalidation makes the kernel ignore the size of the reads in progress | **Open** |
| A read of 5 to 17 ms whose length is a size from before the discard | Probably the reader was preempted, and the kernel zeroed the page's end for the new size | **Open.** The mount gets no request |
| Attributes with the smaller size, a read, a write; then 118 reads with zeros | Probably the kernel's truncation of its cache ran after the writer's copy | The first write after a discard invalidates its range |

The first guess, from reading, was the window between the kernel's choice of an offset and the first request of the `write`. The request for `security.capability` now starts an append, and within 0.1 s of a discard or a correction revokes that.
By itself that changed little: 5 reads with zeros in six runs of 12 s, against 8.

With all of this, 15 runs of 15 s with two appenders gave 4 reads with zeros among 3.5M, against 29 among 9.3M before, in concurrent runs. `EIO` stayed at about 130 for each run.
The cost is in that load of continuous refusals: a third fewer appends and 60% fewer reads. The first write after a discard can take 50 ms more.

**A spurious `EIO`.** `test_concurrent_calls_on_two_mounts_lose_no_object` failed once with `EIO` from a `pread` that followed such an append. The kernel ignores a failed read-ahead and asks again, but both requests came within the 0.1 s.
The failure is now delayed until that time has passed, so the second request succeeds. The first version gave new zeros, because the locked page stopped the appenders, which then resumed together with the second request. So a `write` or an invalidation ends the delay.
To serve the delayed read itself would be wrong: the kernel ignores its size if the read was sent before the append had ended. A read that is no read-ahead thus still failed, as after an append that has left a partial page in the cache.

So the failure is now `EINTR`, which says that nothing was read and that the call can be repeated. After 10 s of such failures it is `EIO` again, so that continuous appends hang no reader.
Python, Go and most tools repeat the call. A program that does not, as with C's `fread`, still gets an error, and a mapping `SIGBUS`.

| Other option | Why it was rejected, by reading |
| --- | --- |
| Hold the read until the mount has made the kernel ask for the size | An appender can wait for the read's locked page, and the kernel takes no size during its `write` |
| `FUSE_CAP_AUTO_INVAL_DATA`, so that each read asks for the size | It does not cover an append between those two requests, and drops the cache after each change of the time |
| An error that makes the kernel restart the call | FUSE accepts no such code |

**Still open.** The third row also applies to the discard of a killed overwrite, where a model as tester got zeros in 30 of 47,000 reads. To serve those reads from the discarded draft needs another invalidation, with the same effect.
To fail them would give `EIO` or `SIGBUS` to readers of each discarded file, most of which get the right bytes now. Both were rejected by reading. A private view that keeps the refused bytes would be exact, but open readers would never return to the published ones.

**Tests.** `ReadIsNotShortWhileAnAppendKeepsTheSizeOfDiscardedBytes`, `ReadIsNotShortBeforeTheFirstRequestOfAnAppendThatFollowsADiscard`, `AttributesCorrectTheSizeOnlyAfterTheAppendHasReturned`, `WriteInvalidatesAPageThatWasReadAgainDuringIt`, `ReadOfTheEndIsRetriedOnlyUntilATimeout`, `test_read_succeeds_after_an_append_that_follows_a_refused_one`, `test_read_that_the_kernel_does_not_repeat_succeeds_after_a_refused_append`.
