# Direct I/O and the page cache

8 KiB overwrites of a prewritten ext4 file, 500 for each run, three alternating runs on a loaded host:

| Method | Median latency, us | CPU of the thread, us |
| --- | --- | --- |
| `pwrite` and `fdatasync` | 220, 226, 217 | 66, 78, 69 |
| `RWF_DSYNC` | 209, 213, 211 | 62, 72, 63 |
| `O_DIRECT` and `fdatasync` | 210, 193, 196 | 60, 51, 56 |
| `O_DIRECT` with `O_DSYNC` | 219, 193, 211 | 62, 52, 60 |

`O_DIRECT` saves about 20% of the CPU and 10% of the latency. Merging the sync into the write adds nothing to
that, so `File` keeps its separate `Sync` and offers `PreferDirectIo`. Choosing direct I/O for each aligned write
automatically was rejected: open(2) advises against mixing it with buffered reads of the same file, and log
reads run beside log writes.

Buffered files release their pages with `POSIX_FADV_DONTNEED` after every 8 MiB, so that snapshots do not fill
the page cache.
