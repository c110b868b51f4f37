"""A restore frees no live data, creates no file whose data is freed, and leaks no object."""

import contextlib
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import ridgeway

from disaster import Disaster
from local_cluster import get_clock_environment, get_program_path, run_program, wait_until
from stepped_command import SteppedCommand
from test_garbage import create_files, drain_garbage

DELAY_S = 3600


def start_command(cluster, *arguments):
    return subprocess.Popen([get_program_path("ridgeway"), "--config", cluster.config_path,
                             *arguments])


def create_source(create_cluster, node_count=1, file_count=20):
    """Returns a cluster whose queue is on and that has files in /team/data, and its client."""
    cluster = create_cluster(node_count=node_count)
    cluster.run("garbage", "enable", "--delay", DELAY_S)
    client = ridgeway.Client(cluster.config_path, timeout=60)
    create_files(client, "/team/data", range(file_count))
    return cluster, client


def assert_each_object_is_live_or_delivered(cluster, client, objects):
    cluster.run("garbage", "enable", "--delay", 0)
    live_objects = [entry.locations[0].object for _, entry in client.walk("/", server=7)]
    assert sorted(live_objects + drain_garbage(cluster, client)) == list(objects)


def signal_after_first_file(cluster, client, restore, signal_number):
    """Starts the command `restore`, and returns its process."""
    def has_first_file():
        with contextlib.suppress(FileNotFoundError):
            return list(client.list("/team/data", limit=1))

    process = SteppedCommand(cluster, *restore)
    process.advance_until(has_first_file)
    if signal_number != signal.SIGSTOP:
        process.send_signal(signal_number)
        process.send_signal(signal.SIGCONT)
    return process


def test_failed_restore_leaks_nothing(create_cluster, tmp_path):
    cluster, client = create_source(create_cluster)
    cluster.run("backup", tmp_path / "backup")
    client.remove_tree("/team/data", permanent=True)
    client.set_quota("/team", entries=10)
    assert "quota_exceeded" in cluster.run("restore", tmp_path / "backup", "--path", "/team/data",
                                           expected_status=1).stderr
    assert 0 < client.get_disk_usage("/").file_count < 20
    assert_each_object_is_live_or_delivered(cluster, client, range(20))


@pytest.mark.parametrize("signal_number, repair", [
    (signal.SIGTERM, None), (signal.SIGKILL, "resume"), (signal.SIGKILL, "merge")])
def test_interrupted_restore_leaks_and_frees_nothing(create_cluster, tmp_path, signal_number,
                                                     repair):
    file_count = 100_000
    cluster, client = create_source(create_cluster, file_count=file_count)
    cluster.run("backup", tmp_path / "backup")
    create_files(client, "/team/newer", [file_count])
    client.remove_tree("/team", permanent=True)
    restore = ["restore", tmp_path / "backup", "--path", "/team/data", "--threads=1"]
    signal_after_first_file(cluster, client, restore, signal_number).wait()
    if repair == "merge":
        cluster.run(*restore, "--merge")
    elif repair == "resume":
        for reason in cluster.run_json("garbage", "status")["suspensions"]:
            cluster.run("garbage", "resume", reason)
    assert_each_object_is_live_or_delivered(cluster, client, range(file_count + 1))


@pytest.mark.parametrize("repair", ["resume", "merge"])
def test_removal_with_the_queue_off_frees_no_file_of_a_killed_restore(create_cluster, tmp_path,
                                                                      repair):
    file_count = 100_000
    cluster, client = create_source(create_cluster, file_count=file_count)
    cluster.run("backup", tmp_path / "backup")
    client.remove_tree("/team", permanent=True)
    restore = ["restore", tmp_path / "backup", "--threads=1"]
    signal_after_first_file(cluster, client, restore, signal.SIGKILL).wait()
    if repair == "merge":
        cluster.run(*restore, "--merge")
    for reason in cluster.run_json("garbage", "status")["suspensions"]:
        cluster.run("garbage", "resume", reason)
    restored_objects = [int(entry.name) for entry in client.list("/team/data")]
    assert restored_objects
    cluster.run("garbage", "disable")
    client.remove_tree("/team", permanent=True)
    cluster.run("garbage", "enable", "--delay", 0)
    assert sorted(restored_objects + drain_garbage(cluster, client)) == list(range(file_count))


def test_restore_with_creates_in_doubt_leaks_nothing(create_cluster, tmp_path):
    file_count = 100_000
    cluster, client = create_source(create_cluster, file_count=file_count)
    cluster.run("backup", tmp_path / "backup")
    client.remove_tree("/team", permanent=True)
    timeout_s = 5
    process = signal_after_first_file(
        cluster, client, ["restore", tmp_path / "backup", "--threads=1", f"--timeout={timeout_s}"],
        signal.SIGSTOP)
    # The node loses the creates in its socket, and returns only after their timeout.
    os.kill(cluster.get_node_pid(1), signal.SIGSTOP)
    process.send_signal(signal.SIGCONT)
    time.sleep(1)
    process.send_signal(signal.SIGSTOP)
    cluster.kill_all_nodes()
    cluster.start()
    time.sleep(timeout_s)
    process.send_signal(signal.SIGCONT)
    process.wait()
    for reason in cluster.run_json("garbage", "status")["suspensions"]:
        cluster.run("garbage", "resume", reason)
    assert_each_object_is_live_or_delivered(cluster, client, range(file_count))


@pytest.mark.parametrize("signal_number", [signal.SIGSTOP, signal.SIGKILL])
def test_file_deleted_during_a_restore_is_queued_once(create_cluster, tmp_path, signal_number):
    file_count = 100_000
    cluster, client = create_source(create_cluster, file_count=file_count)
    cluster.run("backup", tmp_path / "backup")
    client.remove_tree("/team", permanent=True)
    process = signal_after_first_file(
        cluster, client, ["restore", tmp_path / "backup", "--threads=1", "--timeout=60"],
        signal_number)
    for entry in client.list("/team/data", limit=10):
        client.delete(f"/team/data/{entry.name}")
    process.send_signal(signal.SIGCONT)
    process.wait()
    for reason in cluster.run_json("garbage", "status")["suspensions"]:
        cluster.run("garbage", "resume", reason)
    assert_each_object_is_live_or_delivered(cluster, client, range(file_count))


def test_restore_after_a_recovery_that_lost_queued_locations(create_cluster, tmp_path):
    disaster = Disaster(create_cluster(node_count=5))
    cluster, client = disaster.cluster, disaster.client
    cluster.run("garbage", "enable", "--delay", DELAY_S)
    create_files(client, "/lost/data", range(20))
    create_files(client, "/lost/unrestored", [20])
    disaster.stop_survivor()
    create_files(client, "/lost/scratch", range(100, 200))
    client.delete_many(f"/lost/scratch/{number}" for number in range(100, 200))
    cluster.run("backup", tmp_path / "backup")
    disaster.lose_majority()
    cluster.run("admin", "recover-shard", *disaster.get_groups_without_majority(),
                "--accept-data-loss")
    cluster.run("status", "--wait")

    client = ridgeway.Client(cluster.config_path, timeout=60)
    for path in ("/lost/data", "/lost/unrestored"):
        client.remove_tree(path, permanent=True)
    cluster.run("restore", tmp_path / "backup", "--path", "/lost/data")
    assert cluster.run_json("garbage", "status")["location_count"] == 1


def test_subtree_with_two_owners_needs_a_queue_that_is_off(create_cluster, tmp_path):
    cluster, client = create_source(create_cluster)
    client.create("/team/copy", locations=[(7, 3)])
    cluster.run("backup", tmp_path / "backup")
    client.remove_tree("/team", permanent=True)
    refusal = cluster.run("restore", tmp_path / "backup", "--path", "/team", expected_status=1)
    assert 'have the location 7:3: "/team/copy", "/team/data/3"' in refusal.stderr
    assert not cluster.export_entries()
    target = create_cluster(node_count=1)
    target.run("garbage", "disable")
    assert target.run_json("restore", tmp_path / "backup")["file_count"] == 21
    assert not target.run_json("garbage", "status")["enabled"]


@pytest.mark.parametrize("is_queue_enabled", [True, False])
def test_whole_restore_notices_a_trashed_copy(create_cluster, tmp_path, is_queue_enabled):
    source, _ = create_source(create_cluster)
    if not is_queue_enabled:
        source.run("garbage", "disable")
    source.run("backup", tmp_path / "backup")
    target = create_cluster(node_count=1)
    target.run("restore", tmp_path / "backup", "--path", "/team")
    target.run("rm", "-r", "/team")
    refusal = target.run("restore", tmp_path / "backup", expected_status=int(is_queue_enabled))
    if not is_queue_enabled:
        refusal = target.run("garbage", "enable", expected_status=1)
    assert "in the trash" in refusal.stderr
    assert not target.run_json("garbage", "status")["enabled"]


def list_file_paths(client):
    return sorted(path for path, _ in client.walk("/", server=7))


@pytest.mark.parametrize("options", [[], ["--path", "/team"]])
def test_merge_does_not_duplicate_a_renamed_directory(create_cluster, tmp_path, options):
    source, target = create_cluster(node_count=1), create_cluster(node_count=1)
    with ridgeway.Client(source.config_path, timeout=60) as client:
        create_files(client, "/team/data", [0, 1])
        create_files(client, "/team/other", [2])
    source.run("backup", tmp_path / "backup")
    restore = ["restore", tmp_path / "backup", "--merge", *options]
    target.run(*restore)
    client = ridgeway.Client(target.config_path, timeout=60)
    client.rename("/team/data", "/renamed")
    client.delete("/team/other/2")
    assert 'a file in "/renamed"' in target.run(*restore, expected_status=1).stderr
    assert list_file_paths(client) == ["/renamed/0", "/renamed/1"]
    assert "/team/data/1" in target.run(*restore, "--keep-going", expected_status=1).stderr
    assert list_file_paths(client) == sorted(["/renamed/0", "/renamed/1", "/team/other/2"])


def test_merge_resumes_a_copy_of_live_files(create_cluster, tmp_path):
    cluster = create_cluster(node_count=1)
    client = ridgeway.Client(cluster.config_path, timeout=60)
    create_files(client, "/data", [0, 1])
    cluster.run("backup", tmp_path / "backup")
    restore = ["restore", tmp_path / "backup", "--path", "/data", "--to", "/copy"]
    cluster.run(*restore)
    client.delete("/copy/1")
    client.create("/link", locations=[(7, 0)])
    cluster.run(*restore, "--merge")
    assert list_file_paths(client) == ["/copy/0", "/copy/1", "/data/0", "/data/1", "/link"]


def test_restored_cluster_refuses_a_backup_whose_data_its_predecessor_freed(create_cluster,
                                                                            tmp_path):
    source, client = create_source(create_cluster)
    source.run("backup", tmp_path / "older")
    source.run("garbage", "enable", "--delay", 0)
    client.delete("/team/data/3")
    assert drain_garbage(source, client) == [3]
    source.run("backup", tmp_path / "newer")
    target = create_cluster(node_count=1)
    target.run("restore", tmp_path / "newer", "--accept-freed-data")
    for command in (["status"], ["enable", "--delay", DELAY_S], ["disable"]):
        target.run("garbage", *command)
        assert "--accept-freed-data" in target.run("restore", tmp_path / "older", "--path",
                                                   "/team/data/3", expected_status=1).stderr


def test_backup_during_an_outage_has_the_garbage_settings(create_cluster, tmp_path):
    source, _ = create_source(create_cluster, node_count=3)
    pids = [source.get_node_pid(number) for number in (2, 3)]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    backup = start_command(source, "backup", tmp_path / "backup", "--timeout=60")
    time.sleep(6)
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    assert backup.wait() == 0
    target = create_cluster(node_count=1)
    target.run("restore", tmp_path / "backup")
    assert target.run_json("garbage", "status")["delay_s"] == DELAY_S


@pytest.mark.parametrize("delay_s, offset_s", [(0, 2 * DELAY_S), (DELAY_S, -2 * DELAY_S)])
def test_age_does_not_depend_on_the_clocks_of_the_commands(create_cluster, tmp_path, delay_s,
                                                           offset_s):
    source, target = create_cluster(node_count=1), create_cluster(node_count=1)
    source.run("garbage", "enable", "--delay", delay_s)
    for cluster, command, command_offset_s, expected_status in (
            (source, "backup", offset_s, 0), (target, "restore", -offset_s, int(delay_s == 0))):
        run_program("ridgeway", "--config", cluster.config_path, command, tmp_path / "backup",
                    environment=get_clock_environment(command_offset_s),
                    expected_status=expected_status)


def test_trailing_slash_names_no_file(cluster, directory, tmp_path):
    cluster.run("create", f"{directory}/file")
    cluster.run("backup", tmp_path / "backup")
    restore = ["restore", tmp_path / "backup", "--path"]
    for path, destination in (("file", "archive/"), ("file/.", "archive")):
        assert "not_directory" in cluster.run(*restore, f"{directory}/{path}", "--to",
                                              f"{directory}/{destination}",
                                              expected_status=1).stderr
    cluster.run(*restore, f"{directory}/", "--to", f"{directory}/archive/")
    cluster.run("lookup", f"{directory}/archive/file")


def test_merge_keeps_a_changed_quota(cluster, directory, tmp_path):
    cluster.run("quota", "set", directory, "--entries", 10)
    cluster.run("backup", tmp_path / "backup")
    cluster.run("quota", "set", directory, "--entries", 1000)
    assert "keeps its quota" in cluster.run("restore", tmp_path / "backup", "--path", directory,
                                            "--merge").stderr
    assert cluster.run_json("quota", "get", directory)["entry_limit"] == 1000


def test_keep_going_restores_quotas_and_spreads_the_trash(create_cluster, tmp_path):
    source, client = create_source(create_cluster)
    client.mkdir("/blocked")
    for path in ("/blocked", "/team"):
        client.set_quota(path, entries=100)
    for number in range(100, 130):
        create_files(client, "/removed", [number])
        client.remove_tree("/removed")
    source.run("backup", tmp_path / "backup")
    target = create_cluster()
    target.run("import", "-", stdin=b"path,size\n/team/data/3,999\n/blocked,1\n")
    assert "2 lines were not imported" in target.run("restore", tmp_path / "backup", "--merge",
                                                     "--keep-going", expected_status=1).stderr
    assert target.run_json("quota", "get", "/team")["entry_limit"] == 100
    assert sorted(target.run("ls", "/").stdout.split()) == ["blocked", "team"]
    trees = ridgeway.Client(target.config_path).list_trash()
    assert len(trees) == 30 and len({tree.trash_path.split("/")[2] for tree in trees}) > 1


def test_partial_backup_names_the_destination_of_undecided_renames(create_cluster, tmp_path):
    disaster = Disaster(create_cluster(node_count=5))
    cluster, thread_count, file_count = disaster.cluster, 64, 64_000
    create_files(disaster.client, "/lost/source", range(file_count))
    disaster.client.mkdir("/other/destination")
    client = ridgeway.Client(cluster.config_path, timeout=3)
    acknowledged_paths = []

    def rename_files(first_number):
        for number in range(first_number, file_count, thread_count):
            client.rename(f"/lost/source/{number}", f"/other/destination/{number}")
            acknowledged_paths.append(f"/other/destination/{number}")

    with ThreadPoolExecutor(thread_count) as executor:
        for number in range(thread_count):
            executor.submit(rename_files, number)
        wait_until(lambda: len(acknowledged_paths) > 500, "the renames run")
        disaster.lose_majority()
    warning = cluster.run("backup", tmp_path / "backup", "--skip-unavailable").stderr
    target = create_cluster(node_count=1)
    target.run("restore", tmp_path / "backup")
    assert ('"/other/destination"' in warning
            or set(acknowledged_paths) <= set(target.export_entries("/other/destination")))
    assert '"/other"' not in warning


def test_disabled_queue_keeps_its_delay(create_cluster, tmp_path):
    source, _ = create_source(create_cluster)
    source.run("garbage", "disable")
    source.run("backup", tmp_path / "backup")
    target = create_cluster(node_count=1)
    target.run("restore", tmp_path / "backup")
    assert target.run_json("garbage", "enable")["delay_s"] == DELAY_S
