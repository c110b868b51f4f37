# `garbage resume` left a killed restore's copies unmarked

**Found by** a model as tester, on the programs of 0.3.0. With the queue off, a restore or a mirror that copied a cloned tree was killed, and `garbage resume` ended its suspension. `delete` of a copy then returned the clone's locations, for a program to free.

**Cause.** The search for second owners marks files only with the queue on. A restore that ends by itself has a second step for the queue off, which `garbage resume` lacked.

**Fix.** It runs that step first, whatever the settings are, so that a change of them meanwhile does not matter. The marking also failed silently for a path above 4,096 bytes; it now uses a client for long paths.

**Tests.** `test_resume_after_a_killed_restore_marks_its_copies` and `test_restore_seals_and_marks_below_a_long_path`.
