# Snapshot transfers, the device lock, and other limits of a shared disk

## A slow link

A sender repeated its oldest block of 128 KiB after 240 ms without a reply. That is 4.4 Mbit/s for each transfer, so three transfers
filled a link of 10 Mbit/s with duplicates, timed out after 9.6 s, and started again. After 123 s, 26 transfers had sent
147 MiB for 73 MiB of states, and the follower was not current. It is now current within that time.

| Option | Result |
| --- | --- |
| A timeout from the measured round trip, with backoff | Fewer duplicates, but the first blocks have no measurement |
| Never repeat a block, and start again after a loss | One broken connection costs the whole transfer |
| **A probe that follows the blocks on their connection** | If the probe arrives without an earlier block, that block is lost. A slow link gets no duplicate |

The window was 16 blocks for each transfer, or 1.7 s of such a link. It now shrinks to 2 while the round trip exceeds twice its minimum.

## Yielding to clients

The interval between blocks followed the sender's disk, which a transfer does not use. The receiver now states its own interval in each
reply, and a loop that is loaded by lookups alone asks for one too. Sending is a background job. A learner became a voter as soon as its
log was current, and clients then read from it while it still had the whole transfer's writes to apply; it now withholds its
acknowledgements until it has applied them. These changes come from reading the code. Their effect on the tail was not measured, because
the host was never quiet.

## A paused holder of the device lock

The lock was an abstract socket name, which a paused process keeps. A shorter timeout cannot tell a paused holder from a long snapshot,
and a listening socket needs a protocol. The name now includes the second of the monotonic clock, and the holder binds the current and
the next one, so the lock expires by itself. A holder that finds it gone cancels its snapshot if the disk is nearly full.

The partial file of a paused holder still takes space. A node reserves 64 MiB plus 1.5 times its largest snapshot, so a neighbour's
snapshot can fail if both are large.

## The throttle of a bulk load

It delayed whole commits by up to 80 ms, and so every shard of the node. Each group now waits for that interval times its fraction of a
full chunk of 256 KiB. A write of 200 bytes costs 61 µs, so no threshold has to tell a loading group from the others.

## A full btrfs

An overwrite needs new space on btrfs, and truncating the reserve file freed nothing, because btrfs frees only whole extents. New segments
now have `FS_NOCOW_FL`, and the reserve file is allocated in 256 parts. The two were tested only together. Files that an earlier
version created keep their layout. ZFS has neither mechanism.
