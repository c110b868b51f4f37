# Review of the repair of damaged files, and of credential renewal

A model that wrote neither change tested them on real processes, at commit d29845d4.

## Findings

| Finding | Evidence |
| --- | --- |
| SIGTERM does not wait for a known repair. The last node with a confirmed write stopped in 0.6 s, and its next start discarded its log. In a control run, the repair took 2.6 s and the write survived | Run |
| A pass does not compare a segment's identity. After an idle node's segment is replaced by an equal copy, `admin check` passes, and writes go to the unlinked file until the next pass. With that on all nodes, a restart with `--accept-copy` lost a confirmed write | Run |
| For the same reason, a repair can look like a copy. Truncating a spare of 0 bytes removes its mark, the repair rotates into it, and the next start reports unverified copies | Run, with a control |
| After a digest mismatch, the replica can still lead and send its state. A regular snapshot stores that state, and a restart ends the warning | Read |
| On a disk that another program has filled, a repair does not use `reserve`. It reports the damage, and ends once space is free | Run |
| If the data directory itself is deleted, no repair can succeed, and the warning does not name the cause | Run |

## What held

Each run with damage ended with a restart of all running nodes.

- Deletion, truncation to half, zeroing, bit flips and appended bytes in all files of all three nodes. Deletion, truncation, zeroing and flips also under writes; deletion, truncation and flips also on tmpfs.
- Repair at the memory limit, at the cluster's own disk limit, while a node catches up, without a majority, and before `recover-shard`.
- Repair beside two nodes of 0.2.0 under a hold, and the rollback to 0.2.0 afterwards.
- `verify --faults all` for 60 s with `scrub_interval_seconds = 1`: 100,040 operations, and no false report of damage.
- `verify` with pauses, partitions and migrations for 50 s, while the nodes found 79 damaged files: passed, and all 45 comparisons of digests were equal.
- Writers saw no error in four rotations of their credentials, each with a node killed or paused, nor during 11 s with a half-written file.

Not tried: read errors of a device, power loss, damaged memory, and file systems other than ext4 and tmpfs.

## Changed tests

| Test | Verdict |
| --- | --- |
| `test_tied_clocks.py` | Stricter. The offsets and the tolerance are those of the expected failure, and it now checks the warning too |
| `test_revoked_seed.py` | Accepted. The same setup now checks what holds: no lookup, no write, and the node's exit. It no longer asserts that the revoked node answers `route` |
| `node_files_test.cc` | Stricter: it requires `no_space` instead of any error, and a successful retry. It does not cover the output of `revoke`, which the same row of the fault model promises |
| `test_retired_ticket_keys_end_the_tickets_of_a_retired_authority` | As strict. Its client needs a file that is not renewed, and the assertions are unchanged |
| `authentication_test.cc` | As strict. Only the fixture and a new test changed |
