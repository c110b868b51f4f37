"""What a restored cluster knows of the garbage queue of the cluster that it replaces."""

import json
import signal
import time

import pytest
import ridgeway

from expected_failure import convert_setup_assertions
from stepped_command import SteppedCommand
from test_export_to_file import start_export
from test_garbage import create_files, drain_garbage
from test_removal_with_queue_off import queue_large_backlog


def test_import_refuses_a_location_that_the_former_cluster_has_freed(create_cluster, tmp_path):
    source, restored = create_cluster(node_count=1), create_cluster(node_count=1)
    source.run("garbage", "enable", "--delay", 0)
    export_path = tmp_path / "export.jsonl"
    with ridgeway.Client(source.config_path, timeout=60) as client:
        create_files(client, "/data", [1, 2])
        with start_export(source, "/data", export_path) as process:
            assert process.wait() == 0
        client.delete("/data/1")
        assert drain_garbage(source, client) == [1]
    source.run("garbage", "enable", "--delay", 3600)
    source.run("backup", tmp_path / "backup")
    restored.run("restore", tmp_path / "backup")
    assert "may have been freed" in restored.run("import", export_path, expected_status=1).stderr
    restored.run("garbage", "disable")
    assert "may have been freed" in restored.run("import", export_path, expected_status=1).stderr
    line = {"path": "/data/new", "locations": [[7, 3]], "mtime_ns": time.time_ns()}
    restored.run("import", "-", stdin=json.dumps(line).encode() + b"\n")
    assert [path for path, entry in sorted(restored.export_entries().items())
            if entry["type"] == "file"] == ["/data/2", "/data/new"]


def test_merge_of_another_backup_keeps_the_inherited_delay(create_cluster, tmp_path):
    source, restored = create_cluster(node_count=1), create_cluster(node_count=1)
    source.run("garbage", "enable", "--delay", 86400)
    source.run("backup", tmp_path / "first")
    restored.run("restore", tmp_path / "first")
    source.run("garbage", "enable", "--delay", 3600)
    source.run("backup", tmp_path / "second")
    restored.run("restore", tmp_path / "second", "--merge")
    assert restored.run_json("garbage", "status")["delay_s"] == 86400


def test_merge_of_a_later_backup_can_be_repeated_after_the_delay(create_cluster, tmp_path):
    source, restored = create_cluster(node_count=1), create_cluster(node_count=1)
    source.run("garbage", "enable", "--delay", 1)
    source.run("create", "/deleted", "--location", "7:1")
    source.run("rm", "/deleted")
    source.run("garbage", "disable")
    for name in ["first", "second"]:
        source.run("backup", tmp_path / name)
        restored.run("restore", tmp_path / name, "--merge")
    time.sleep(1.1)
    restored.run("restore", tmp_path / "second", "--merge")


def export_and_free_file(source, export_path):
    with ridgeway.Client(source.config_path, timeout=60) as client:
        create_files(client, "/data", [1])
        with start_export(source, "/data", export_path) as process:
            assert process.wait() == 0
        client.delete("/data/1")
        assert drain_garbage(source, client) == [1]


def test_import_refuses_a_location_that_was_freed_after_the_backup(create_cluster, tmp_path):
    source, restored = create_cluster(node_count=1), create_cluster(node_count=1)
    source.run("garbage", "enable", "--delay", 0)
    source.run("backup", tmp_path / "backup")
    export_and_free_file(source, tmp_path / "export.jsonl")
    restored.run("restore", tmp_path / "backup", "--accept-freed-data")
    result = restored.run("import", tmp_path / "export.jsonl", expected_status=1)
    assert "may have been freed" in result.stderr


def test_import_refuses_a_freed_location_after_the_restore_of_a_path(create_cluster, tmp_path):
    source, restored = create_cluster(node_count=1), create_cluster(node_count=1)
    source.run("garbage", "enable", "--delay", 0)
    export_and_free_file(source, tmp_path / "export.jsonl")
    source.run("garbage", "enable", "--delay", 3600)
    source.run("backup", tmp_path / "backup")
    restored.run("restore", tmp_path / "backup", "--path", "/data")
    result = restored.run("import", tmp_path / "export.jsonl", expected_status=1)
    assert "may have been freed" in result.stderr
    assert not restored.run_json("garbage", "status")["enabled"]
    restored.run("restore", tmp_path / "backup", "--merge")
    assert restored.run_json("garbage", "status")["enabled"]


def create_standby(create_cluster, tmp_path):
    """Restores a backup of a new cluster, which then renames a file and exports it."""
    source, standby = create_cluster(node_count=1), create_cluster(node_count=1)
    source.run("garbage", "enable", "--delay", 3600)
    with ridgeway.Client(source.config_path, timeout=60) as client:
        create_files(client, "/data", [1, 2])
        client.delete("/data/2")
        source.run("backup", tmp_path / "backup")
        standby.run("restore", tmp_path / "backup")
        client.rename("/data/1", "/data/renamed")
    with start_export(source, "/data", tmp_path / "export.jsonl") as process:
        assert process.wait() == 0
    return source, standby


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the source's deliveries are unknown")
def test_standby_mirrors_a_new_export_of_its_source(create_cluster, tmp_path):
    with convert_setup_assertions():
        _, standby = create_standby(create_cluster, tmp_path)
    standby.run("import", tmp_path / "export.jsonl", "--mirror", "/data")
    assert list(standby.export_entries("/data")) == ["/data/renamed"]


def restore_settings_and_export_again(source, standby, tmp_path):
    source.run("mkdir", "/empty")
    source.run("backup", tmp_path / "later")
    standby.run("restore", tmp_path / "later", "--path", "/empty", "--accept-freed-data")
    with start_export(source, "/data", tmp_path / "export.jsonl") as process:
        assert process.wait() == 0


def test_standby_refuses_a_file_that_was_freed_at_a_lower_delay(create_cluster, tmp_path):
    source, standby = create_standby(create_cluster, tmp_path)
    source.run("garbage", "enable", "--delay", 0)
    with ridgeway.Client(source.config_path, timeout=60) as client:
        client.delete("/data/renamed")
        assert 1 in drain_garbage(source, client)
    result = standby.run("import", tmp_path / "export.jsonl", "--mirror", "/data",
                         expected_status=1)
    assert "may have been freed" in result.stderr
    assert list(standby.export_entries("/data")) == ["/data/1"]
    assert standby.run_json("garbage", "status")["suspensions"] == []


@pytest.mark.parametrize("is_queue_on", [True, False])
def test_standby_refuses_an_export_that_is_older_than_the_delay(create_cluster, tmp_path,
                                                                is_queue_on):
    source, standby = create_standby(create_cluster, tmp_path)
    source.run("garbage", "enable", "--delay", 1)
    if not is_queue_on:
        source.run("garbage", "disable")
    restore_settings_and_export_again(source, standby, tmp_path)
    time.sleep(1.1)
    result = standby.run("import", tmp_path / "export.jsonl", "--mirror", "/data",
                         expected_status=1)
    assert "may have been freed" in result.stderr


def test_standby_refuses_an_export_of_its_source_after_its_own_deliveries(create_cluster, tmp_path):
    _, standby = create_standby(create_cluster, tmp_path)
    standby.run("garbage", "enable", "--delay", 0)
    with ridgeway.Client(standby.config_path, timeout=60) as client:
        client.delete("/data/1")
        queue_large_backlog(client)
        assert 1 in drain_garbage(standby, client)
    result = standby.run("import", tmp_path / "export.jsonl", expected_status=1)
    assert "may have been freed" in result.stderr


def test_standby_of_two_clusters_trusts_no_export(create_cluster, tmp_path):
    source, standby = create_standby(create_cluster, tmp_path)
    other = create_cluster(node_count=1)
    other.run("garbage", "enable", "--delay", 3600)
    other.run("mkdir", "/other")
    other.run("create", "/deleted", "--location", "7:1")
    other.run("rm", "/deleted")
    other.run("backup", tmp_path / "other")
    standby.run("restore", tmp_path / "other", "--path", "/other")
    with start_export(source, "/data", tmp_path / "export.jsonl") as process:
        assert process.wait() == 0
    result = standby.run("import", tmp_path / "export.jsonl", expected_status=1)
    assert "may have been freed" in result.stderr


def test_restore_fails_if_the_backup_passes_its_delay_meanwhile(create_cluster, tmp_path):
    source, restored = create_cluster(node_count=1), create_cluster(node_count=1)
    delay_s = 10
    source.run("garbage", "enable", "--delay", delay_s)
    source.run("create", "/file", "--location", "7:1")
    source.run("backup", tmp_path / "backup")
    expiry_time = time.monotonic() + delay_s + 0.5
    with SteppedCommand(restored, "restore", tmp_path / "backup") as restore:
        # The event follows the checks at the start.
        restore.advance_until(
            lambda: restored.run_json("admin", "events", "--kind", "backup_restored"))
        time.sleep(max(0, expiry_time - time.monotonic()))
        restore.send_signal(signal.SIGCONT)
    assert restore.returncode == 1
    assert "/file" in restored.export_entries()
    assert restored.run_json("garbage", "status")["suspensions"] == []
    restored.run("restore", tmp_path / "backup", "--merge", "--accept-freed-data")


def back_up_before_and_after_delivery(source, tmp_path, older_delay_s):
    """Writes the backup `older`, frees /removed/2 at a delay of 0, and writes the backup `later`.

    The queue is off at `older` if `older_delay_s` is None. The delay of `later` is 3600 s.
    """
    if older_delay_s is not None:
        source.run("garbage", "enable", "--delay", older_delay_s)
    with ridgeway.Client(source.config_path, timeout=60) as client:
        create_files(client, "/kept", [1])
        create_files(client, "/removed", [2])
        source.run("backup", tmp_path / "older")
        source.run("garbage", "enable", "--delay", 0)
        client.delete("/removed/2")
        assert drain_garbage(source, client) == [2]
    source.run("garbage", "enable", "--delay", 3600)
    source.run("backup", tmp_path / "later")


@pytest.mark.parametrize("older_delay_s", [None, 86400])
def test_older_backup_is_refused_after_a_path_of_a_later_one(create_cluster, tmp_path,
                                                             older_delay_s):
    source, restored = create_cluster(node_count=1), create_cluster(node_count=1)
    back_up_before_and_after_delivery(source, tmp_path, older_delay_s)
    restored.run("restore", tmp_path / "later", "--path", "/kept")
    for arguments in [["--path", "/removed"], ["--merge"]]:
        result = restored.run("restore", tmp_path / "older", *arguments, expected_status=1)
        assert "may have been freed" in result.stderr
    assert "/removed/2" not in restored.export_entries()
    for arguments in [["--path", "/kept", "--merge"], ["--path", "/removed"], ["--merge"]]:
        restored.run("restore", tmp_path / "later", *arguments)
    restored.run("restore", tmp_path / "older", "--merge", "--accept-freed-data")
    assert "/removed/2" in restored.export_entries()


def test_older_backup_within_the_delay_is_accepted_after_a_whole_restore(create_cluster, tmp_path):
    source, restored = create_cluster(node_count=1), create_cluster(node_count=1)
    source.run("garbage", "enable", "--delay", 3600)
    source.run("create", "/deleted", "--location", "7:1")
    source.run("backup", tmp_path / "older")
    source.run("rm", "/deleted")
    source.run("backup", tmp_path / "later")
    restored.run("restore", tmp_path / "later")
    restored.run("restore", tmp_path / "older", "--path", "/deleted")
    assert "/deleted" in restored.export_entries()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="--path records no garbage settings")
def test_restored_backup_is_refused_after_a_path_of_a_later_one(create_cluster, tmp_path):
    source, restored = create_cluster(node_count=1), create_cluster(node_count=1)
    with convert_setup_assertions():
        back_up_before_and_after_delivery(source, tmp_path, older_delay_s=86400)
        restored.run("restore", tmp_path / "older")
        restored.run("restore", tmp_path / "later", "--path", "/kept", "--merge")
    restored.run("restore", tmp_path / "older", "--merge", expected_status=1)
