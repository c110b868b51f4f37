# After a full ext4 disk, an intact node took its files for a copy

**Found by** a model as tester. It filled the disks of three nodes, killed the nodes, freed the space and started them. In the second round two logged `unverified_copy`, and the shards stayed down.

**Cause.** A block beyond the end of a segment marks it as the original. If a write that extends a file fails or is cut short, ext4 truncates the file to its size, which frees that block. The log repeated the write, but the checkpoint still had the old identity.
A nearly full disk has only segments that grow.

**Fix.** On ext4, `fallocate` extends a segment before such a write. No write then ends beyond the file, so ext4 has no reason to truncate. A crash in between leaves zeros after the last batch, as in a prewritten segment.

**Rejected.** Restoring the mark after a failed write needs a block of the full disk, and a kill can come first.

**Cost.** The log thread took 1.4 to 2.0 µs for each create instead of 1.1 to 1.5, or about 70 µs more for each commit that extends its segment.

**Tests.** `LinuxFileSystemTest.SegmentOnExt4IsExtendedBeforeAWriteThatFails` fails without the fix, but shows only the extension: its failed write does not make ext4 remove the mark. The loss itself needs a full loop device.
The tester's script showed it in the second round before the fix, and not in 32 rounds after it.
