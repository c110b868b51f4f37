"""Below feature version 7 no verification runs, so the commands search for second owners."""

import signal

import pytest
import ridgeway

from mixed_cluster import CURRENT, run_previous_cluster
from test_garbage import create_files, drain_garbage
from test_restore_concurrency import copy_missing_file
from test_restore_safety import (DELAY_S, assert_each_object_is_live_or_delivered,
                                 signal_after_first_file)
from test_shared_locations import get_queue_state, start_restore_of_copies
from test_suspension_under_hold import end_suspension, kill_import_during_its_suspension

pytestmark = pytest.mark.upgrades_from("0.2.0", "0.3.0")

LARGE_FILE_COUNT = 100_000  # A signal reaches the restore of that many files before its end.


@pytest.fixture
def cluster(tmp_path):
    with run_previous_cluster(tmp_path / "cluster") as held_cluster:
        held_cluster.run("admin", "upgrade", "hold")
        held_cluster.restart_nodes(held_cluster.get_node_numbers(), CURRENT, signal.SIGKILL)
        yield held_cluster


@pytest.fixture
def client(cluster):
    with ridgeway.Client(cluster.config_path, timeout=60) as opened_client:
        create_files(opened_client, "/data", range(4))
        yield opened_client


def test_enable_refuses_copies_and_cancels_their_entries(cluster, client):
    client.create("/copy", locations=[(7, 1), (7, 100)])
    assert '"/copy", "/data/1"' in cluster.run("garbage", "enable", expected_status=1).stderr
    assert not cluster.run_json("garbage", "status")["enabled"]
    cluster.run("garbage", "enable", "--skip-check")
    client.delete("/copy")
    cluster.run("garbage", "disable")
    cluster.run("garbage", "enable")
    assert drain_garbage(cluster, client) == [100]


def test_copies_keep_the_delivery_suspended(cluster, client, tmp_path):
    cluster.run("garbage", "enable")
    client.create("/copy", locations=[(7, 2)])
    kill_import_during_its_suspension(cluster, tmp_path / "input.csv")
    assert '"/copy", "/data/2"' in end_suspension(cluster, expected_status=1).stderr
    client.delete_many(["/copy", "/data/1", "/data/3"])
    client.create("/file", locations=[(7, 1)], replace=True)
    assert drain_garbage(cluster, client) == []
    end_suspension(cluster)
    assert drain_garbage(cluster, client) == [3]

    errors = cluster.run("import", "-", "--mirror", "/mirror", "--expected-count", 1,
                         stdin=b"path,locations\n/mirror/copy,7:0\n", expected_status=1).stderr
    assert "garbage resume shared-locations" in errors
    client.delete("/mirror/copy")
    assert drain_garbage(cluster, client) == []
    cluster.run("garbage", "resume", "shared-locations")
    assert cluster.run_json("garbage", "status")["location_count"] == 0


def test_enable_refuses_restored_files_with_trashed_originals(cluster, client, tmp_path):
    cluster.run("backup", tmp_path / "backup")
    client.rename("/data", "/renamed")
    client.remove_tree("/renamed")
    cluster.run("restore", tmp_path / "backup", "--path", "/data")
    (tree,) = client.list_trash()
    refusal = cluster.run("garbage", "enable", expected_status=1).stderr
    assert f'7:1: "/renamed/1" in the trash (id {tree.id}), "/data/1"' in refusal
    assert get_queue_state(cluster) == (False, [])
    cluster.run("trash", "purge", tree.id)
    cluster.run("garbage", "enable")
    assert get_queue_state(cluster) == (True, [])
    assert drain_garbage(cluster, client) == []


def test_backup_with_shared_locations_restores_suspended(cluster, client, tmp_path):
    cluster.run("garbage", "enable", "--delay", DELAY_S)
    client.create("/link", locations=[(7, 3)])
    cluster.run("backup", tmp_path / "backup")
    client.delete("/link")
    client.remove_tree("/data", permanent=True)
    for options in ([], ["--merge"]):
        assert '"/link"' in cluster.run("restore", tmp_path / "backup", *options).stderr
        assert get_queue_state(cluster) == (True, ["shared-locations"])
    assert '"/link"' in end_suspension(cluster, expected_status=1).stderr
    cluster.run("garbage", "enable", "--delay", 0)
    client.delete_many(["/link", "/data/1"])
    assert drain_garbage(cluster, client) == []
    end_suspension(cluster)
    assert drain_garbage(cluster, client) == [1]


def test_restore_of_copies_suspends_a_queue_that_is_enabled_meanwhile(cluster, client, tmp_path):
    client.remove_tree("/data", permanent=True)
    create_files(client, "/data", range(LARGE_FILE_COUNT))
    cluster.run("backup", tmp_path / "backup")
    process = start_restore_of_copies(cluster, client, tmp_path / "backup", signal.SIGSTOP)
    try:
        cluster.run("garbage", "enable", "--skip-check")
    finally:
        process.send_signal(signal.SIGCONT)
    assert process.wait() == 1
    assert get_queue_state(cluster) == (True, ["shared-locations"])


def back_up_and_remove_files(cluster, client, backup_path):
    """Returns the command that restores /team/data, whose locations are then in the queue."""
    client.remove_tree("/data", permanent=True)
    cluster.run("garbage", "enable", "--delay", DELAY_S)
    create_files(client, "/team/data", range(LARGE_FILE_COUNT))
    cluster.run("backup", backup_path)
    client.remove_tree("/team", permanent=True)
    return ["restore", backup_path, "--threads=1", "--timeout=60"]


def test_concurrent_restores_suspend_the_delivery(cluster, client, tmp_path):
    restore = back_up_and_remove_files(cluster, client, tmp_path / "backup")
    process = signal_after_first_file(cluster, client, [*restore, "--path=/team/data"],
                                      signal.SIGSTOP)
    try:
        copy_missing_file(cluster, tmp_path / "backup")
    finally:
        process.send_signal(signal.SIGCONT)
    assert process.wait() == 1
    assert get_queue_state(cluster) == (True, ["shared-locations"])
    client.delete("/copy")
    end_suspension(cluster)
    assert_each_object_is_live_or_delivered(cluster, client, range(LARGE_FILE_COUNT))


@pytest.mark.parametrize("repair", ["merge", "resume"])
def test_repair_of_a_killed_restore_cancels_its_entries(cluster, client, tmp_path, repair):
    restore = back_up_and_remove_files(cluster, client, tmp_path / "backup")
    assert signal_after_first_file(cluster, client, restore, signal.SIGKILL).wait() != 0
    if repair == "merge":
        cluster.run(*restore, "--merge")
    else:
        client.delete(f"/team/data/{next(iter(client.list('/team/data', limit=1))).name}")
        end_suspension(cluster)
    assert get_queue_state(cluster) == (True, [])
    assert_each_object_is_live_or_delivered(cluster, client, range(LARGE_FILE_COUNT))
