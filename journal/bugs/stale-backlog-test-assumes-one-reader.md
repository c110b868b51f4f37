# The test of a stale backlog assumed one reader

**Found by.** A full CI run: `StaleBacklogIsDroppedAndNewRequestsAreAnswered` counted 64 dropped datagrams instead of at least 96. With the sanitizers and 48 copies at once, 15 of 1,000 runs did.

**Cause,** by a reading of the code. The I/O thread reads 128 of the 250 datagrams at once. The loop and the thread then drain the other 122 concurrently, so both can end with a partial batch, which is served by design. That leaves two full batches.

**Fix.** The test sends 255, so two partial batches leave three full ones, and its limit stays. A first version sent 286; a model as reviewer found that it would pass if one full batch were served.
