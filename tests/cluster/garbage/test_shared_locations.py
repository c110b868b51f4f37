"""The garbage queue starts only when that is safe, and frees no location that has two owners."""

import signal

import pytest
import ridgeway

from disaster import run_additional_nodes
from local_cluster import wait_until
from test_garbage import create_files, drain_garbage
from test_restore_safety import DELAY_S, create_source, signal_after_first_file


def get_queue_state(cluster):
    status = cluster.run_json("garbage", "status")
    return status["enabled"], status["suspensions"]


def back_up_without_queue(create_cluster, backup_path, file_count=2):
    cluster = create_cluster(node_count=1)
    client = ridgeway.Client(cluster.config_path, timeout=60)
    create_files(client, "/data", range(file_count))
    cluster.run("backup", backup_path)
    return cluster, client


def start_restore_of_copies(cluster, client, backup_path, signal_number):
    return signal_after_first_file(
        cluster, client, ["restore", backup_path, "--path=/data", "--to=/team/data",
                          "--threads=1", "--timeout=60"], signal_number)


@pytest.mark.parametrize("options", [[], ["--merge"]])
def test_enable_refuses_restored_files_with_trashed_originals(create_cluster, tmp_path, options):
    cluster, client = back_up_without_queue(create_cluster, tmp_path / "backup")
    client.rename("/data", "/renamed")
    client.remove_tree("/renamed")
    cluster.run("restore", tmp_path / "backup", "--path", "/data", *options)
    (tree,) = client.list_trash()
    refusal = cluster.run("garbage", "enable", expected_status=1).stderr
    assert f'7:1: "/renamed/1" in the trash (id {tree.id}), "/data/1"' in refusal
    assert get_queue_state(cluster) == (False, [])
    cluster.run("trash", "purge", tree.id)
    cluster.run("garbage", "enable")
    assert get_queue_state(cluster) == (True, [])
    assert drain_garbage(cluster, client) == []


def test_check_reports_two_owners_only_while_the_queue_is_on(create_cluster):
    cluster = create_cluster(node_count=1)
    for path in ("/first", "/second"):
        cluster.run("create", path, "--location", "7:1")
    assert cluster.run("admin", "check").stdout.endswith(": ok\n")
    cluster.run("garbage", "enable", "--skip-check")
    cluster.run("garbage", "enable", "--delay", 5)
    output = cluster.run("admin", "check", expected_status=1).stdout
    assert 'the location 7:1: "/first", "/second"' in output and not output.endswith(": ok\n")
    assert cluster.run_json("admin", "check", expected_status=1)["shared_locations"] == [
        {"location": "7:1", "owner_count": 2, "paths": ["/first", "/second"]}]
    assert not cluster.run_json("admin", "check", "--skip-locations")["shared_locations"]
    cluster.run("garbage", "disable")
    cluster.run("garbage", "enable", expected_status=1)


def test_delivery_does_not_start_while_a_node_is_down(create_cluster, tmp_path):
    source, _ = create_source(create_cluster)
    source.run("backup", tmp_path / "backup")
    cluster = create_cluster()
    cluster.stop_nodes(3)
    wait_until(lambda: any(node["state"] == "down" for node in cluster.get_status()["nodes"]),
               "a node that is down")
    assert "admin remove" in cluster.run("garbage", "enable", expected_status=1).stderr
    assert get_queue_state(cluster) == (False, [])
    assert "garbage resume first-settings" in cluster.run("restore", tmp_path / "backup").stderr
    cluster.run("garbage", "resume", "first-settings", expected_status=1)
    assert get_queue_state(cluster) == (True, ["first-settings"])
    cluster.start()
    cluster.run("garbage", "disable")
    cluster.stop_nodes(3)
    cluster.run("garbage", "enable")
    assert get_queue_state(cluster) == (True, [])


def test_restore_of_copies_fails_if_the_queue_is_enabled_meanwhile(create_cluster, tmp_path):
    cluster, client = back_up_without_queue(create_cluster, tmp_path / "backup", 100_000)
    process = start_restore_of_copies(cluster, client, tmp_path / "backup", signal.SIGSTOP)
    try:
        cluster.run("garbage", "enable", "--skip-check")
    finally:
        process.send_signal(signal.SIGCONT)
    assert process.wait() == 1
    assert get_queue_state(cluster) == (True, ["shared-locations"])


@pytest.mark.parametrize("is_enabled_in_advance", [False, True])
def test_backup_with_shared_locations_restores_suspended(create_cluster, tmp_path,
                                                         is_enabled_in_advance):
    source, client = create_source(create_cluster)
    client.create("/link", locations=[(7, 3)])
    create_files(client, "/removed", [4])
    client.remove_tree("/removed")
    source.run("backup", tmp_path / "backup")
    target = create_cluster(node_count=1)
    if is_enabled_in_advance:
        target.run("garbage", "enable", "--delay", DELAY_S)
    for options in (["--verify-only"], [], ["--merge"]):
        warning = target.run("restore", tmp_path / "backup", *options).stderr
        assert '"/link", "/team/data/3"' in warning and '"/team/data/4"' in warning
    assert target.export_entries().keys() == source.export_entries().keys()
    target.run("garbage", "enable", "--delay", 0)
    assert get_queue_state(target) == (True, ["shared-locations"])

    client = ridgeway.Client(target.config_path, timeout=60)
    client.delete("/link")
    client.delete("/team/data/5")
    assert '"/removed/4" in the trash' in target.run("garbage", "resume", "shared-locations",
                                                     expected_status=1).stderr
    target.run("trash", "purge")
    assert drain_garbage(target, client) == []
    target.run("garbage", "resume", "shared-locations")
    assert drain_garbage(target, client) == [5]


def test_suspension_that_is_ended_during_the_restore_returns(create_cluster, tmp_path):
    source, client = create_source(create_cluster, file_count=100_000)
    create_files(client, "/removed", [4])
    client.remove_tree("/removed")
    source.run("backup", tmp_path / "backup")
    target = create_cluster(node_count=1)
    process = signal_after_first_file(
        target, ridgeway.Client(target.config_path, timeout=60),
        ["restore", tmp_path / "backup", "--threads=1", "--timeout=60"], signal.SIGSTOP)
    try:
        _, (reason,) = get_queue_state(target)
        target.run("garbage", "resume", reason)
    finally:
        process.send_signal(signal.SIGCONT)
    assert process.wait() == 0
    assert get_queue_state(target) == (True, ["shared-locations"])


def test_new_shard_inherits_the_suspension(create_cluster, tmp_path):
    source, client = create_source(create_cluster)
    client.create("/link", locations=[(7, 3)])
    source.run("backup", tmp_path / "backup")
    target = create_cluster()
    target.run("restore", tmp_path / "backup")
    target.run("garbage", "enable", "--delay", 0)
    with run_additional_nodes(target, template_node=3, count=1):
        wait_until(lambda: len(target.get_status()["shards"]) == 4, "a new shard")
        target.run("status", "--wait", "--timeout", 120)
        target.run("admin", "migrate", "/team", "--to", 4, "--timeout", 60)
        client = ridgeway.Client(target.config_path, timeout=60)
        client.delete_many(["/team/data/3", "/team/data/5"])
        assert drain_garbage(target, client) == []
        target.run("garbage", "resume", "shared-locations")
        assert wait_until(lambda: drain_garbage(target, client), "garbage") == [5]


def test_merge_resumes_a_copy_of_renamed_files(create_cluster, tmp_path):
    cluster, client = back_up_without_queue(create_cluster, tmp_path / "backup")
    client.rename("/data", "/renamed")
    restore = ["restore", tmp_path / "backup", "--path", "/data", "--to", "/copy"]
    cluster.run(*restore)
    client.delete("/copy/1")
    cluster.run(*restore, "--merge")
    assert '"/copy/1", "/renamed/1"' in cluster.run("garbage", "enable", expected_status=1).stderr


def test_killed_restore_of_copies_keeps_a_later_queue_suspended(create_cluster, tmp_path):
    cluster, client = back_up_without_queue(create_cluster, tmp_path / "backup", 100_000)
    client.remove_tree("/data")
    process = start_restore_of_copies(cluster, client, tmp_path / "backup", signal.SIGSTOP)
    try:
        # A search that precedes the first copy finds as little.
        warning = cluster.run("garbage", "enable", "--skip-check").stderr
    finally:
        process.kill()
        process.wait()
    _, (reason,) = get_queue_state(cluster)
    assert f"garbage resume {reason}" in warning
    assert "share locations" in cluster.run("garbage", "resume", reason, expected_status=1).stderr
    cluster.run("trash", "purge")
    assert drain_garbage(cluster, client) == []
    cluster.run("garbage", "resume", reason)
    live_objects = [entry.locations[0].object for _, entry in client.walk("/") if entry.locations]
    assert live_objects
    assert sorted(drain_garbage(cluster, client) + live_objects) == list(range(100_000))


def test_repeated_restore_ends_the_suspension_of_a_killed_one(create_cluster, tmp_path):
    cluster, client = back_up_without_queue(create_cluster, tmp_path / "backup", 100_000)
    start_restore_of_copies(cluster, client, tmp_path / "backup", signal.SIGKILL).wait()
    assert len(get_queue_state(cluster)[1]) == 1
    cluster.run("restore", tmp_path / "backup", "--path=/data", "--to=/team/data", "--merge")
    assert get_queue_state(cluster) == (False, [])


def test_backlog_counts_as_an_owner(create_cluster):
    cluster = create_cluster(node_count=1)
    client = ridgeway.Client(cluster.config_path, timeout=60)
    cluster.run("garbage", "enable", "--delay", DELAY_S)
    client.create("/kept", locations=[(7, 1)])
    client.create("/deleted", locations=[(7, 1), (7, 2)])
    assert not cluster.run_json("admin", "check", expected_status=1)["ok"]
    client.delete("/deleted")
    report = cluster.run_json("admin", "check", expected_status=1)
    assert not report["ok"]
    assert report["queued_locations"] == [{"location": "7:1", "path": "/kept"}]
    cluster.run("garbage", "disable", "--skip-check")
    assert 'the location 7:1 of "/kept"' in cluster.run("admin", "check", expected_status=1).stdout
    cluster.run("garbage", "enable", "--delay", 0)
    assert cluster.run_json("admin", "check")["ok"]
    assert drain_garbage(cluster, client) == [2]
