# Other hosts saw neither the time nor the holder of an open lock file

**Found by** a model as tester.

**Symptom.** A holder wrote its name and kept the descriptor. Its `utime` succeeded, but other hosts saw the time of the creation. And `filelock.SoftFileLock` broke the lock of another host, because the file was empty for 2 s.

**Cause.** Both the bytes and a new time waited for the publication.

**Fix of the time.** The current time is stored at once, except during an overwrite, whose failure must leave the file as it was. An explicit time, as that of `cp -p`, still goes with its bytes.

**Still open:** the bytes. These options were examined, and not built:

| Option | Why not |
| --- | --- |
| Publish the first small write to a file of `O_EXCL` | `tar`, `git` and `rsync` create their files so, and would pay a second commit for each small one |
| Publish it after 0.5 s without a `close` | The manual says when other hosts see bytes, so a program may take a file that is not empty for a complete one. It would get a header. An outage would also block the writer's next `write` |
| Only for names that end with `.lock` | It is a guess, and `git` writes its index under such a name |

**Tests.** `test_current_time_of_a_file_with_unpublished_bytes_is_stored`, and the expected failure `test_other_host_reads_the_holder_of_an_open_lock_file`.
