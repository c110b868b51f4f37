# DuckDB's compressed COPY succeeded although its write was refused

**Found by** a model as tester.

**Symptom.** `COPY ... TO 'result.csv.gz'` into a sealed tree, into a full quota or without a grant succeeded, and no file existed.

**Cause.** Only the commit met the refusal. DuckDB does not close a compressed file, so the commit ran in a finalizer, which can only print.

**Fix.** `open` sends a lookup with `kWriteCheckExtension`. It needs a write grant, and the shard answers as it would to the creation of an empty file and its missing parents.

| Option | Result |
| --- | --- |
| An update with an impossible version, as in the mount | It finds a grant and a seal, but no quota, and costs a log entry. It remains for feature versions 5 and 6 |
| Create an empty file at `open` | Readers would see it, and a failed block would have to remove it |
| Create and delete a temporary name | Two log entries and two changes in the feed. A grant for one file refuses it |
| `get_quota` of each ancestor | It needs read grants for them, and waits up to 2 s for an exact usage |
| **A read that the shard answers from its own state** | Chosen. One round trip, and a second if parents are missing, since the grant may start below them |

**Limits.** A seal or a quota that comes after the `open`, and bytes that do not fit, still reach only `close`, or [DuckDB's last write](fsspec-duckdb-copy.md). The count of missing parents is compared only with a quota of the same partition.

**Test.** `test_fsspec_refused_opens.py`.
