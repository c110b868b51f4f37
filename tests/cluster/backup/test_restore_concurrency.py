"""Concurrent restores of one deleted file do not let the garbage queue free live data."""

import contextlib
import signal
import time

import pytest
import ridgeway

from local_cluster import wait_until
from test_garbage import create_files, drain_garbage
from test_restore_safety import (assert_each_object_is_live_or_delivered, create_source,
                                 signal_after_first_file, start_command)

FILE_COUNT = 100_000
BATCH_FILE_COUNT = 4096


def copy_missing_file(cluster, backup_path, names=range(FILE_COUNT)):
    """Restores to /copy a file that the stopped restore has yet to create, and returns its path.

    The order of a backup's files is random.
    """
    for attempt_index, name in enumerate(names):
        path = f"/team/data/{name}"
        result = cluster.run("restore", backup_path, "--path", path, "--to", "/copy",
                             expected_status=None)
        if result.returncode == 0:
            return path
        assert f'belongs to "{path}"' in result.stderr and attempt_index < 50, result.stderr


def run_overlapping_restores(create_cluster, backup_path, deletes_copy):
    """Restores a file to /copy while a restore of its directory is stopped after its search.

    Returns the cluster, its client, the exit status of the directory's restore and the file's path.
    """
    cluster, client = create_source(create_cluster, file_count=FILE_COUNT)
    cluster.run("backup", backup_path)
    client.remove_tree("/team", permanent=True)
    process = signal_after_first_file(
        cluster, client,
        ["restore", backup_path, "--path", "/team/data", "--threads=1", "--timeout=60"],
        signal.SIGSTOP)
    try:
        path = copy_missing_file(cluster, backup_path)
        if deletes_copy:
            client.delete("/copy")
    finally:
        process.send_signal(signal.SIGCONT)
        process.wait()
    return cluster, client, process.returncode, path


def test_concurrent_restores_suspend_the_delivery(create_cluster, tmp_path, capfd):
    cluster, client, exit_status, path = run_overlapping_restores(
        create_cluster, tmp_path / "backup", deletes_copy=False)
    client.delete("/copy")
    cluster.run("garbage", "enable", "--delay", 0)
    assert drain_garbage(cluster, client) == []
    assert exit_status == 1
    messages = capfd.readouterr().err
    assert "/copy" in messages and f'"{path}"' in messages
    cluster.run("garbage", "resume", "shared-locations")
    assert_each_object_is_live_or_delivered(cluster, client, range(FILE_COUNT))


def test_copy_deleted_during_a_concurrent_restore_frees_nothing(create_cluster, tmp_path):
    cluster, client, exit_status, _ = run_overlapping_restores(
        create_cluster, tmp_path / "backup", deletes_copy=True)
    assert exit_status == 0
    assert list_suspensions(cluster) == []
    assert_each_object_is_live_or_delivered(cluster, client, range(FILE_COUNT))


def measure_delivery_delay_s(cluster, client, path, *commands):
    """Deletes the last copy `path` and runs the garbage `commands`, which must leave one entry."""
    start_time = time.monotonic()
    client.delete(path)
    for command in commands:
        cluster.run("garbage", *command.split())
    assert cluster.run_json("garbage", "status")["location_count"] == 1
    wait_until(lambda: client.read_garbage().locations, "the delivery of the location")
    return time.monotonic() - start_time


def test_delay_starts_at_the_delete_of_the_last_copy(create_cluster, tmp_path):
    delay_s = 4
    cluster, client, _, path = run_overlapping_restores(
        create_cluster, tmp_path / "backup", deletes_copy=False)
    cluster.run("garbage", "enable", "--delay", delay_s)
    client.delete("/copy")
    time.sleep(delay_s + 1)
    resumption = "resume shared-locations"
    assert measure_delivery_delay_s(cluster, client, path, resumption) >= delay_s


@pytest.mark.parametrize("first_path, last_path", [("/a/f", "/b/f"), ("/b/f", "/a/f")])
def test_latest_entry_of_a_location_stays_on_any_shard(create_cluster, first_path, last_path):
    cluster = create_cluster(node_count=3)
    cluster.run("admin", "balancer", "off")
    cluster.run("garbage", "enable", "--delay", 2)
    client = ridgeway.Client(cluster.config_path, timeout=60)
    for directory, shard in (("/a", 2), ("/b", 3)):
        client.mkdir(directory)
        client.create(f"{directory}/f", locations=[(7, 1)])
        cluster.run("admin", "migrate", directory, "--to", shard)
    client.delete(first_path)
    time.sleep(2.6)  # The entry's delay. A read would drop it, since the other file has it.
    assert cluster.run_json("garbage", "status")["location_count"] == 1
    assert measure_delivery_delay_s(cluster, client, last_path, "disable", "enable") >= 2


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
        names = [name for name in ordered_names[FILE_COUNT // 2:] if name not in existing_names]
        # The node may apply a batch of the stopped restore after the listing. A batch has adjacent
        # names, so the candidates are far apart.
        path = copy_missing_file(cluster, tmp_path / "backup", names[::500])
        process.send_signal(signal.SIGCONT)
        while not has_entry(client, path):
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


def kill_restore_and_disable_queue(create_cluster, backup_path):
    """Returns the cluster, its client and the path of a restored file with a queued location."""
    cluster, client = create_source(create_cluster, file_count=FILE_COUNT)
    cluster.run("backup", backup_path)
    client.remove_tree("/team", permanent=True)
    process = start_stopped_restore(cluster, client, backup_path)
    process.kill()
    process.wait()
    cluster.run("garbage", "disable", "--skip-check")
    (entry,) = client.list("/team/data", limit=1)
    return cluster, client, f"/team/data/{entry.name}"


def test_file_of_a_killed_restore_that_is_deleted_with_the_queue_off(create_cluster, tmp_path):
    cluster, client, path = kill_restore_and_disable_queue(create_cluster, tmp_path / "backup")
    time.sleep(5)  # The backlog is at least this much older than the restart of its delay.
    client.delete(path)
    cluster.run("garbage", "enable", "--delay", 3600)
    (reason,) = list_suspensions(cluster)
    resume_time = time.monotonic()
    cluster.run("garbage", "resume", reason)

    def read_within_restarted_delay():
        """Returns a delay that has passed since the first delete, if a read ended within it."""
        delay_s = int(time.monotonic() - resume_time) + 3
        cluster.run("garbage", "enable", "--delay", delay_s)
        locations = client.read_garbage().locations
        if time.monotonic() - resume_time >= delay_s:
            return None  # The host was too slow for the batch to be evidence.
        assert not locations
        return delay_s

    delay_s = wait_until(read_within_restarted_delay, "a read within the restarted delay")
    wait_until(lambda: client.read_garbage().locations, "the delivery of the backlog")
    assert time.monotonic() - resume_time >= delay_s


def test_backup_with_a_file_of_a_killed_restore_is_refused_after_its_delivery(create_cluster,
                                                                              tmp_path):
    cluster, client, path = kill_restore_and_disable_queue(create_cluster, tmp_path / "backup")
    # With the queue off, the backup would remove the file's location from the backlog.
    cluster.run("garbage", "enable", "--skip-check")
    cluster.run("backup", tmp_path / "later_backup")
    cluster.run("garbage", "disable", "--skip-check")
    (location,) = client.lookup(path).locations
    client.delete(path)
    (reason,) = list_suspensions(cluster)
    cluster.run("garbage", "resume", reason)
    cluster.run("garbage", "enable", "--delay", 0)
    cluster.run("garbage", "disable")
    assert location.object in drain_garbage(cluster, client)
    result = cluster.run("restore", tmp_path / "later_backup", "--path", path,
                         expected_status=None)
    assert result.returncode != 0 and "has delivered garbage" in result.stderr


def stop_within_a_batch(process, client):
    """Lets the stopped restore `process` advance until it has sent only a part of a batch."""
    while True:
        time.sleep(0.5)  # The node applies the creates that it has received.
        file_count = client.get_disk_usage("/").file_count
        if 0 < file_count % BATCH_FILE_COUNT <= BATCH_FILE_COUNT * 3 // 4:
            return
        process.advance_until(lambda: client.get_disk_usage("/").file_count != file_count)


@contextlib.contextmanager
def replace_stopped_restore(cluster, client, backup_path):
    """Completes a stopped restore with --merge. The stopped one continues after the block.

    Yields its process and the names of the files that it has created so far.
    """
    cluster.run("backup", backup_path)
    client.remove_tree("/team", permanent=True)
    process = start_stopped_restore(cluster, client, backup_path)
    try:
        stop_within_a_batch(process, client)
        created_names = [entry.name for entry in client.list("/team/data")]
        cluster.run("restore", backup_path, "--path", "/team/data", "--merge")
        yield process, created_names
    finally:
        process.send_signal(signal.SIGCONT)
        process.wait()


def test_replaced_attempt_fails_and_keeps_the_intact_files(create_cluster, tmp_path):
    cluster, client = create_source(create_cluster, file_count=FILE_COUNT)
    with replace_stopped_restore(cluster, client, tmp_path / "backup") as (process, created_names):
        client.delete(f"/team/data/{created_names[0]}")
        cluster.run("garbage", "enable", "--delay", 0)
        assert drain_garbage(cluster, client) == [int(created_names[0])]
    assert not has_entry(client, f"/team/data/{created_names[0]}")
    assert client.get_disk_usage("/").file_count == FILE_COUNT - 1
    assert process.returncode == 1
    assert list_suspensions(cluster) == []


def count_restored_files_with_freed_data(create_cluster, backup_path):
    """Deletes and frees all files while a replaced restore is stopped, and then continues it."""
    cluster, client = create_source(create_cluster, file_count=FILE_COUNT)
    with replace_stopped_restore(cluster, client, backup_path):
        client.delete_many(f"/team/data/{number}" for number in range(FILE_COUNT))
        cluster.run("garbage", "enable", "--delay", 0)
        freed_objects = set(drain_garbage(cluster, client))
    return sum(entry.locations[0].object in freed_objects
               for _, entry in client.walk("/", server=7))


def test_replaced_attempt_does_not_restore_a_freed_file(create_cluster, tmp_path):
    assert count_restored_files_with_freed_data(create_cluster, tmp_path / "backup") == 0


def test_restore_continues_with_a_new_fence_if_no_data_was_freed(create_cluster, tmp_path):
    cluster, client = create_source(create_cluster, file_count=FILE_COUNT)
    cluster.run("backup", tmp_path / "backup")
    client.remove_tree("/team", permanent=True)
    process = start_stopped_restore(cluster, client, tmp_path / "backup")
    try:
        stop_within_a_batch(process, client)
        (reason,) = list_suspensions(cluster)
        cluster.run("garbage", "resume", reason)
    finally:
        process.send_signal(signal.SIGCONT)
    assert process.wait() == 0
    assert client.get_disk_usage("/").file_count == FILE_COUNT
    assert list_suspensions(cluster) == []
    assert_each_object_is_live_or_delivered(cluster, client, range(FILE_COUNT))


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
