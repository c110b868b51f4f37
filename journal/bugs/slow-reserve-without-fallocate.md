# A node's first start took minutes without fallocate

**Found by** a developer, a model. On bindfs, `cluster start` took 65 s or more, and twice failed after 120 s.

**Cause.** The reserve file grows in 256 steps, and each allocated from offset 0. The C library's emulation accesses every block of the range, so the work was quadratic.

**Fix.** `File::Allocate` covers only the new part of the file.

**Test.** `tests/cluster/recovery/test_fuse_data_directory.py` starts clusters on bindfs, but has no time limit of its own. **Cost.** None.
