# A node could not restart while another program filled its disk

**Found by** the storage tester, a model: the node exited with `no_space`, with 15 MiB in `reserve`.

**Cause.** After each release of 64 KiB, the node replayed the whole log before it wrote again. The other program took the space meanwhile.

**Fix.** Only the write is repeated, directly after the release.

**Test.** `LogRecoveryTest.StartsOnAFullDiskWhileAnotherProgramWrites`.

**Cost.** None. Each restart appends one block, and releases only that much (`RestartOnAFullDiskTakesOneBlock`). So the last 1 MiB of the reserve lasts for 256 restarts; it was 16.
