# The first write waited for an unrelated file system

**Found by** a model as tester, as a regression of [the check for an unmounted store](store-at-unmounted-mount-point.md).

**Symptom.** The first write to a server's directory hung while another file system of `/etc/fstab` did not answer.

**Cause.** The check resolved the links of every mount point in the table.

**Fix.** It resolves only the store's path, and compares each mount point with that path's literal and resolved form. It misses a line whose own path has a link that the store's path lacks.

**Test.** `test_first_write_does_not_wait_for_an_unrelated_file_system`.
