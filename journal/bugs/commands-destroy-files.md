# Commands destroyed or confused the operator's files

**Found by** the backup tester and the membership tester, both models. The developer, also a model, found the last row while listing all
files that a command writes.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `backup FILE 2>&-` exited with 0, and the file began with a progress line | The file got descriptor 2 | Each program first opens `/dev/null` for a closed standard descriptor |
| `restore` reported 100 files and created none, when a periodic `backup` replaced the file | Each pass opened the path again | All passes read one descriptor. A change of the file's size or time, as from `cp`, fails the next read |
| `credentials issue --output ca.pem --overwrite` destroyed the signing key. `--client-config` and `backup` did the same | Nothing looked at the file that was replaced | A backup or key is replaced only by a file of its kind |
| `backup --skip-unavailable` replaced the last backup that had the lost shard | The same | It refuses |

**Rejected.** Comparing `--output` with `--ca`, which misses another cluster's authority and a backup; the check reads the file instead.
Opening `/dev/null` for writing in place of a closed standard output, with which `export >&-` would succeed; it is opened in the wrong
direction.

**Tests.** `test_operator_files.py`, and two of `backup_file_test.cc`.

**Cost.** A file that cannot be read cannot be replaced. A periodic `backup --skip-unavailable` to one path fails while a shard is down.
