# A rolling restart or a renewal failed a running scan

**Found by** a model as tester, in a round on upgrades against release 0.3.0.

**How it showed.** An `export` with a slow reader exited with 1 after the documented restart of three nodes. It also did so within 10 s when its credentials file was renewed under another name.

**Cause.** A replica keeps cuts only in memory, and `status --wait` knew nothing of them. The owner of a cut was the credential's name.

**Fix.** A cluster is not settled while a running scan has its cut on only one replica of a shard. The command then reads the rest into a temporary file and releases the cut, so the operator does not wait for its reader.
The command also sends a random token, which gives access to the cut under any name, within that credential's grants. The token is logged from feature version 7 on. See [the design](../design/cut-memory.md#restarts).

**Tests.** `tests/cluster/backup/test_scan_continuity.py`.
