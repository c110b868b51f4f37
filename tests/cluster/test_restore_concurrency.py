"""Concurrent restores of one deleted file do not let the garbage queue free live data."""

import signal

import ridgeway

from test_garbage import create_files, drain_garbage
from test_restore_safety import (assert_each_object_is_live_or_delivered, create_source,
                                 signal_after_first_file, start_command)

FILE_COUNT = 100_000
BATCH_FILE_COUNT = 4096  # A stopped restore completes the batch that it has begun.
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


def test_copy_deleted_during_a_concurrent_restore_frees_nothing(create_cluster, tmp_path):
    cluster, client, exit_status = run_overlapping_restores(create_cluster, tmp_path / "backup",
                                                            deletes_copy=True)
    assert exit_status == 0
    assert list_suspensions(cluster) == []
    assert_each_object_is_live_or_delivered(cluster, client, range(FILE_COUNT))


def list_suspensions(cluster):
    return cluster.run_json("garbage", "status")["suspensions"]


def has_entry(client, path):
    try:
        return client.lookup(path) is not None
    except FileNotFoundError:
        return False


def start_stopped_restore(cluster, client, backup_path):
    return signal_after_first_file(
        cluster, client,
        ["restore", backup_path, "--path", "/team/data", "--threads=1", "--timeout=60"],
        signal.SIGSTOP)


def test_killed_restore_keeps_its_copy_of_a_restored_file(create_cluster, tmp_path):
    source, _ = create_source(create_cluster, file_count=FILE_COUNT)
    source.run("backup", tmp_path / "backup")
    cluster, client = create_source(create_cluster, file_count=0)
    process = start_stopped_restore(cluster, client, tmp_path / "backup")
    try:
        existing_names = {entry.name for entry in client.list("/team/data")}
        ordered_names = source.run("ls", "/team/data").stdout.split()
        name = next(name for name in ordered_names[FILE_COUNT // 2:] if name not in existing_names)
        cluster.run("restore", tmp_path / "backup", "--path", f"/team/data/{name}", "--to", "/copy")
        process.send_signal(signal.SIGCONT)
        while not has_entry(client, f"/team/data/{name}"):
            assert process.poll() is None
    finally:
        process.kill()
        process.wait()
    cluster.run("garbage", "enable", "--delay", 0)
    (reason,) = list_suspensions(cluster)
    assert '"/copy"' in cluster.run("garbage", "resume", reason, expected_status=1).stderr
    client.delete("/copy")
    assert drain_garbage(cluster, client) == []
    cluster.run("garbage", "resume", reason)
    assert drain_garbage(cluster, client) == []


def test_replaced_attempt_stops_once_data_is_freed(create_cluster, tmp_path):
    cluster, client = create_source(create_cluster, file_count=FILE_COUNT)
    cluster.run("backup", tmp_path / "backup")
    client.remove_tree("/team", permanent=True)
    process = start_stopped_restore(cluster, client, tmp_path / "backup")
    try:
        cluster.run("restore", tmp_path / "backup", "--path", "/team/data", "--merge")
        client.delete_many(f"/team/data/{number}" for number in range(FILE_COUNT))
        cluster.run("garbage", "enable", "--delay", 0)
        assert drain_garbage(cluster, client) != []
    finally:
        process.send_signal(signal.SIGCONT)
        process.wait()
    assert client.get_disk_usage("/").file_count <= BATCH_FILE_COUNT
    assert process.returncode == 1
    assert list_suspensions(cluster) == []


def test_more_restores_than_suspensions_succeed(create_cluster, tmp_path):
    cluster = create_cluster(node_count=1)
    client = ridgeway.Client(cluster.config_path, timeout=60)
    create_files(client, "/data", range(10))
    cluster.run("backup", tmp_path / "backup")
    processes = [start_command(cluster, "restore", tmp_path / "backup", "--path=/data",
                               f"--to=/copy{number}", "--threads=1", "--timeout=60")
                 for number in range(90)]
    assert [process.wait() for process in processes] == [0] * 90
    assert set(list_suspensions(cluster)) <= {"restore-overflow"}


def test_killed_restores_block_no_other_command(create_cluster, tmp_path):
    cluster = create_cluster(node_count=1)
    client = ridgeway.Client(cluster.config_path, timeout=60)
    create_files(client, "/data", range(20_000))
    cluster.run("backup", tmp_path / "backup")
    for number in range(66):
        process = start_command(cluster, "restore", tmp_path / "backup", "--path=/data",
                                f"--to=/copy{number}", "--threads=1", "--timeout=60")
        while process.poll() is None and not has_entry(client, f"/copy{number}"):
            pass
        process.kill()
        assert process.wait() in (0, -signal.SIGKILL)
    assert "restore-overflow" in list_suspensions(cluster)
    assert "garbage resume restore-overflow" in cluster.run("garbage", "enable",
                                                            "--skip-check").stderr
    cluster.run("garbage", "disable")
    cluster.run("garbage", "resume", "restore-overflow")
    assert "restore-overflow" not in list_suspensions(cluster)
