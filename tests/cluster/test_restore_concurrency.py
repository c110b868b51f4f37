"""Concurrent restores of one deleted file do not let the garbage queue free live data."""

import signal

import pytest

from test_garbage import drain_garbage
from test_restore_safety import (assert_each_object_is_live_or_delivered, create_source,
                                 signal_after_first_file)

FILE_COUNT = 100_000
LAST_PATH = f"/team/data/{FILE_COUNT - 1}"


def run_overlapping_restores(create_cluster, backup_path, deletes_copy):
    """Restores LAST_PATH to /copy while a restore of its directory is stopped after its search.

    Returns the cluster, its client and the exit status of the directory's restore.
    """
    cluster, client = create_source(create_cluster, file_count=FILE_COUNT)
    cluster.run("backup", backup_path)
    client.remove_tree("/team", permanent=True)
    process = signal_after_first_file(
        cluster, client,
        ["restore", backup_path, "--path", "/team/data", "--threads=1", "--timeout=60"],
        signal.SIGSTOP)
    try:
        cluster.run("restore", backup_path, "--path", LAST_PATH, "--to", "/copy")
        if deletes_copy:
            client.delete("/copy")
    finally:
        process.send_signal(signal.SIGCONT)
        process.wait()
    return cluster, client, process.returncode


def test_concurrent_restores_suspend_the_delivery(create_cluster, tmp_path, capfd):
    cluster, client, exit_status = run_overlapping_restores(create_cluster, tmp_path / "backup",
                                                            deletes_copy=False)
    client.delete("/copy")
    cluster.run("garbage", "enable", "--delay", 0)
    assert drain_garbage(cluster, client) == []
    assert exit_status == 1
    messages = capfd.readouterr().err
    assert "/copy" in messages and LAST_PATH in messages
    cluster.run("garbage", "resume", "shared-locations")
    assert_each_object_is_live_or_delivered(cluster, client, range(FILE_COUNT))


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="the final search does not find a copy that is already deleted")
def test_copy_deleted_during_a_concurrent_restore_frees_nothing(create_cluster, tmp_path):
    cluster, client, _ = run_overlapping_restores(create_cluster, tmp_path / "backup",
                                                  deletes_copy=True)
    cluster.run("garbage", "enable", "--delay", 0)
    assert drain_garbage(cluster, client) == []
