"""Data directories on FUSE, which has no birth times, persistent handles or extent lists."""

import os
import shutil
import signal
import subprocess

import pytest

from node_processes import run_nodes


@pytest.fixture
def fuse_cluster(create_cluster, tmp_path):
    if os.geteuid() != 0 or not shutil.which("bindfs"):
        pytest.skip("needs root and bindfs")
    cluster = create_cluster(start=False)
    mount_point = cluster.directory.parent
    (tmp_path / "backing").mkdir()
    if subprocess.run(["bindfs", tmp_path / "backing", mount_point]).returncode != 0:
        pytest.skip("cannot mount a FUSE file system")
    try:
        cluster.start()
        yield cluster
    finally:
        cluster.kill_all_nodes()
        print(cluster.get_log_tails())
        subprocess.run(["umount", "--lazy", mount_point], check=True)


def test_majority_resumes_after_restarts(fuse_cluster):
    fuse_cluster.run("create", "/file", "--timeout", 60)
    fuse_cluster.stop_nodes(3)
    fuse_cluster.stop_nodes(1, 2, signal_number=signal.SIGTERM)
    for index in range(8):
        with run_nodes(fuse_cluster, 1, 2):
            fuse_cluster.run("create", f"/file-{index}", "--timeout", 60)


@pytest.mark.parametrize("copy_option", ["--archive", "--recursive"])
def test_restore_that_deletes_newer_files_does_not_vote(fuse_cluster, tmp_path, copy_option):
    data_directory = fuse_cluster.get_node_directory(2) / "data"
    fuse_cluster.kill_all_nodes()
    copy_directory = shutil.copytree(data_directory, tmp_path / "copy")
    with run_nodes(fuse_cluster, 1, 2):
        fuse_cluster.run("create", "/file", "--timeout", 60)
    for path in data_directory.iterdir():
        if not (copy_directory / path.name).exists():
            path.unlink()
    subprocess.run(["cp", copy_option, f"{copy_directory}/.", data_directory], check=True)
    with run_nodes(fuse_cluster, 2, 3):
        result = fuse_cluster.run("lookup", "/file", "--timeout", 3, expected_status=1)
        assert "unavailable" in result.stderr
        with run_nodes(fuse_cluster, 1):
            fuse_cluster.run("lookup", "/file", "--timeout", 60)
