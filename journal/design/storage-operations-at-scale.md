# Quotas, the trash, garbage and recovery at 88M entries

These features had run only with a few million entries. The plan was 200M. The load ran at 178,000 entries/s on a host with a load
average above 100, so it was ended at 87,604,106 entries for lack of time. **200M remains untested.** The times are in
[docs/performance.md](../../docs/performance.md#quotas-the-trash-and-recovery). Each is one run.

## Method and results

The cluster was `ridgeway cluster start --nodes 8`, with the default settings, on disk.

1. During `ridgeway-bench load --entries 200000000`, `quota set --entries 70000000` on its root, and then a create every 10 ms until one
   was refused. The load ended with `quota_exceeded`. Afterwards `quota get` equalled `du`, in entries and in bytes.
2. `quota clear`, five datasets (21,070,418 files) renamed into `/team`, and a quota on that. It was exact and enforced after 0.15 s.
   That is no first count: the first quota had covered the same partitions seconds earlier.
3. `garbage enable`, `rm -r /team`, `trash ls` and `trash restore`. `du` and `quota get` were unchanged.
4. `export` recorded the tree's 63,211,254 locations. Then `rm -r` and `trash purge`, with four Python processes that called
   `read_garbage(limit=50000)` and `acknowledge_garbage`. Node 5 got SIGKILL after 6 s, and was started 8 s later. The set of delivered
   locations equalled the exported set, and no call failed. That is 1.65M distinct locations/s.
5. `walk(server=17)` and `update_many` with `if_version` replaced that server in 219,675 files, without an error. `find --server 17`
   then printed nothing, and the queue had 219,675 locations.
6. With no client running, nodes 1 and 4 got SIGKILL and their data directories were emptied. Shards 1 and 4 lost their majority; the
   controller did not. `backup --skip-unavailable` wrote 2.5 GiB. After `admin recover-shard 1 4 --accept-data-loss`, `du /` and the
   queue's length were unchanged, all 24 replicas existed again, and `admin check` found no problem.

## Observations that were not traced

- The first quota was enforced only after 6 s, because its estimate began far too low: `quota set` printed `~10765391` for 87M entries.
  The count took 0.1 s for a million entries, as documented.
- The collectors received 72,441,082 locations, 15% more than the distinct ones. Delivery is at least once. The likely cause is that
  a shard's cursor returns to the start whenever the readers reach the end of the deliverable locations, so batches in progress are sent again.
- `du --depth 2` took 149 s during the load, at 50 to 70M entries. On the idle cluster it took 11 s for 99,000 rows, and plain `du` 3.4 s.
- `update_many` changed 56,000 files/s. These files were spread over the whole namespace; `create_many` was not timed for comparison.
- `cluster start` took 28 s to return for the killed node, which had about 32M entries before the purge.

Not tried: a survivor that lags, the recovery of the controller, writes during a recovery, and a restore of the partial backup.
