# Tests raced with the restore or mirror that they stop

**Found by** two [reviews](review-of-changed-tests-after-clones-and-the-feed.md) of changed tests, by reading.

**Symptom.** A test polled for a command's first file, and then sent a signal. Without CPU time for the test, the command ended first. Most such tests then failed by chance, and `test_killed_mirror_frees_no_location_of_its_input` passed without a kill.

**Fix.** A preloaded library stops the command after each send, and `SteppedCommand` continues it until the test's condition holds. A command that ends meanwhile fails the test. The workloads and the other assertions are the same, and the mirror must now die of the signal.
The command stops at the first send after the condition holds, where it used to stop slightly later. The mirror's timeout is 120 s, since the steps count against it.

Stopping the node instead would also bound the command's progress, but would make its calls time out and be repeated.

**Still timed:** `test_restore_with_creates_in_doubt_leaks_nothing` lets the restore run for a second against a stopped node, and `start_stopped_import` repeats an attempt whose signal came late.

28 of the affected tests passed 20 times, at a host load of up to 160. The other tests of their files, and three of an upgrade, passed once.
