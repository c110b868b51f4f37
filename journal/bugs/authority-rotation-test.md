# The test of the authority's rotation failed now and then

Found by repeated runs of the cluster tests.

**Symptom.** `test_authority_rotation` failed in 10 of 40 runs: retired credentials still listed `/`.

**Cause.** The command used the ticket that its host had cached. Tickets outlive their authority until the ticket keys are
retired. That was the manual's fourth step, but it read as optional, had no code block, and so the test omitted it. The product
did what the manual said.

**Fix.** The step is now a command of the procedure, and the test runs it. The test also keeps a client with the old credentials
open, so it always has an old ticket to refuse.

**Other options.** Turning the host cache off would have hidden the ticket, and left the procedure incomplete.

**Test.** `test_authority_rotation`, which then passed 12 of 12 runs, four at a time.

**Cost.** None.
