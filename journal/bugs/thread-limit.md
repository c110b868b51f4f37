# A node aborted at a limit on threads

**Found by** the runtime tester, a model. At `RLIMIT_NPROC`, two of three nodes ended with SIGABRT.

**Cause.** Executors started their threads at first use, and each file that the loop closed got a thread. Nothing caught the exception.

**Fix.** A node starts all threads at its start, where a failure is an error that names the thread. One thread closes all files. A write that io_uring
cancels for lack of a worker is repeated with blocking calls.

**Test.** `test_node_starts_no_thread_after_its_start`. **Cost.** A few idle threads.
