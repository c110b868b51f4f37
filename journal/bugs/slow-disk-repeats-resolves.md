# With syncs of 1.2 s, transactions and forwarding records never ended

**Found by** a tester, a model, as a lead about `HintUpdater`. Its test in the simulator showed the same in `CommitSender`.

**Cause.** Both call another shard with a command that must commit, with timeouts of 300 ms and 1 s. Every reply came too late, so the command was logged again for ever.

**Fix.** Both timeouts are 10 s. Lost requests and leader changes were already handled within a call. So that a silent parent delays no other record, `HintUpdater` starts the next one after 300 ms.

**Tests.** `TransactionProgressTest.ForwardingRecordIsDroppedWithSlowDisks` and `RenameIsResolvedWithSlowDisks`.

**Cost.** About 33 pending updates on a shard whose parents are silent.

**The same mistake.** `StaleRouteRemover` waited 1 s, so a failed shard blocked its former path until it returned. It now waits 10 s (`StaleRouteTest.FormerPathIsUsableWithSlowDisks`).
