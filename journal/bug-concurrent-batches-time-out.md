# Many concurrent batches of one client time out (open)

**Found by** a tester of the client's fixes, a model; 95d95ac does the same. 100 threads each called `update_many` with 10,000 items of one shard, and
81,000 items timed out. Eight threads did the same work in 4.7 s, without an error.

**Probable cause.** Nothing limits the started items of all batches together. They wait over 500 ms in the client, become overdue, and then follow all newer ones.

**Fix.** None tried, and no test shows it.
