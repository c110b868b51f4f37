"""A mount reads from the previous release, and takes writes once the feature version has risen."""

import errno
import os

from mixed_cluster import CURRENT, FAILURE_DOMAINS, run_previous_cluster
from mounts import expect_errno, manage_mounts, require_fuse


def test_mount_outlives_a_rolling_upgrade(tmp_path):
    require_fuse()
    with (run_previous_cluster(tmp_path / "cluster") as cluster,
          manage_mounts(cluster, "/", tmp_path) as create_mount):
        cluster.run("create", "/old")
        mount = create_mount()
        for path in (mount / "old", mount / "new"):
            with expect_errno(errno.EROFS):
                open(path, "w")
        for numbers in FAILURE_DOMAINS:
            assert (os.listdir(mount), (mount / "old").read_bytes()) == (["old"], b"")
            cluster.restart_nodes(numbers, CURRENT)
        cluster.wait_for_newest_feature_version()
        (mount / "old").write_bytes(b"new")
        assert (create_mount() / "old").read_bytes() == b"new"
