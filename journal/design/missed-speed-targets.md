# The speed targets that 0.3.1 leaves missed or unmeasured

These are targets of ours, and no promises of the manual, which states the measured figures. None was changed in this release: each remaining step is a new mechanism on a path that can lose data, or needs a larger machine.

| Target | State | What stands in the way |
| --- | --- | --- |
| A clone of 10M files in 30 s | [Missed](clones.md#speed), at a third of that rate | One thread makes two writes and three reads for each file, with a flat profile. It needs a command that marks a range on its shard, or parallel creates. Both change the order on which the sweep's safety rests |
| Backup, restore and sweep of 200M entries | Extrapolated from [12M](backup-in-parts.md) and [20M](clones.md#speed) | Not measured. That cluster takes 38 GiB of memory and of disk, and a restore needs a second one. The machine was shared, with 5 GB of disk for this work. The manual gives the size of each measurement |
| 100,000 `stat` calls a second on a mount | [Missed](mount-speed.md#stat): 32,000 to 80,000 | The callers take as much CPU time as the mount, and one loop is bounded at about 120,000. No quiet machine was measured |
| `ls -lU` of 1M entries in 5 s | [Cannot be met](mount-speed.md#ls--lu) on that host | Each `stat` is linearizable, so it takes a round trip. With `--file-ttl` it takes 15 s, and tmpfs needs 8 |
| 4 TB of disk writes for a load of 4 billion entries | Missed: [6.0 TB](second-run-with-four-billion-entries.md) | [Migrations during the load](bytes-written.md) cause snapshots of shards that do not grow. Fewer migrations would change the balancer, and only a cluster of separate machines could show the effect |
