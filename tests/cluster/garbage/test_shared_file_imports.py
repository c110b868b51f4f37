"""An import, a restore or a recovery leaves no unmarked owner of the location of a shared file."""

import itertools
import signal

import pytest

from disaster import Disaster
from local_cluster import wait_until
from test_clones import client, cluster, remove_version
from test_garbage import create_files, drain_garbage
from test_restore_safety import start_command

__all__ = ["client", "cluster"]  # Fixtures.

FILE_COUNT = 100_000


def has_entry(client, path):
    return client.lookup_many([path])[0] is not None


def import_export_that_predates_clone(cluster, client):
    export = cluster.run("export", "/v1").stdout
    client.clone_tree("/v1", "/v2")
    remove_version(client, "/v1")
    cluster.run("import", "-", stdin=export.encode())


def test_import_marks_files_that_predate_a_clone(cluster, client):
    import_export_that_predates_clone(cluster, client)
    assert client.lookup("/v1/0").is_shared
    client.delete("/v1/0")
    assert drain_garbage(cluster, client) == []


def test_import_marks_the_new_owner_of_a_moved_location(cluster, client):
    client.clone_tree("/v1", "/v2")
    cluster.run("import", "--update", "-", stdin=b"path,locations\n/v2/0,7:100\n/v2/old,7:0\n")
    assert client.lookup("/v2/old").is_shared
    client.delete("/v2/old")
    assert drain_garbage(cluster, client) == []


def test_import_marks_files_while_a_disabled_queue_has_candidates(cluster, client):
    client.clone_tree("/v1", "/v2")
    client.delete("/v2/0")
    cluster.run("garbage", "disable")
    cluster.run("import", "-", stdin=b"path,locations\n/copy,7:0\n/other,7:100\n")
    assert client.lookup("/copy").is_shared
    assert not client.lookup("/other").is_shared


def test_import_marks_files_while_the_queue_is_off_and_unused(cluster, client):
    cluster.run("garbage", "disable")
    import_export_that_predates_clone(cluster, client)
    assert client.delete("/v1/0").locations == []


def test_restore_marks_files_that_predate_a_clone_while_the_queue_is_off(cluster, client, tmp_path):
    cluster.run("garbage", "disable")
    cluster.run("backup", tmp_path / "backup")
    client.clone_tree("/v1", "/v2")
    remove_version(client, "/v1")
    cluster.run("restore", tmp_path / "backup", "--path", "/v1")
    client.unseal_tree("/v1")
    assert client.delete("/v1/0").locations == []


def test_recovery_restores_lost_marks_if_the_queue_was_never_enabled(create_cluster):
    disaster = Disaster(create_cluster(node_count=5))
    client = disaster.client
    create_files(client, "/lost/v1", range(10))
    client.seal_tree("/lost/v1")
    disaster.stop_survivor()
    client.clone_tree("/lost/v1", "/other/v2")
    disaster.lose_majority()
    disaster.cluster.run("admin", "recover-shard", *disaster.get_groups_without_majority(),
                         "--accept-data-loss")
    assert [entry.is_shared for entry in client.list("/lost/v1")] == [True] * 10


def test_import_fails_while_the_other_owner_of_a_shared_file_is_unavailable(create_cluster):
    disaster = Disaster(create_cluster(node_count=5))
    disaster.client.create("/lost/shared", locations=[(7, 1)], shared=True)
    disaster.lose_majority()
    result = disaster.cluster.run("import", "-", "--timeout", 5, expected_status=1,
                                  stdin=b"path,locations\n/other/copy,7:1\n")
    assert "needs every shard" in result.stderr
    with pytest.raises(FileNotFoundError):
        disaster.client.lookup("/other/copy")


def start_stopped_import(cluster, client, input_path):
    """Stops an import between its first file and its last, whose location 7:50 is queued.

    Returns the process and the path of that last file.
    """
    for attempt in itertools.count():
        directory = f"/attempt{attempt}"
        client.create("/old", 1, [(7, 50)])
        client.delete("/old")
        input_path.write_text("".join(
            ["path,locations\n",
             *(f"{directory}/{number},{8 + attempt}:{number}\n" for number in range(FILE_COUNT)),
             f"{directory}/last,7:50\n"]))
        process = start_command(cluster, "import", input_path, "--threads=1", "--timeout=60")
        while not has_entry(client, f"{directory}/0"):
            assert process.poll() in (None, 0)
        process.send_signal(signal.SIGSTOP)
        if client.get_disk_usage(directory).file_count < FILE_COUNT // 2:
            return process, f"{directory}/last"
        process.send_signal(signal.SIGCONT)  # The signal came too late.
        assert process.wait() == 0
        client.delete(f"{directory}/last")


def test_import_stops_after_a_delivery_during_a_lapse_of_its_suspension(cluster, client, tmp_path,
                                                                        capfd):
    cluster.run("garbage", "enable", "--delay", 3600)
    process, last_path = start_stopped_import(cluster, client, tmp_path / "input.csv")
    try:
        (reason,) = cluster.run_json("garbage", "status")["suspensions"]
        cluster.run("garbage", "resume", reason)
        cluster.run("garbage", "enable", "--delay", 0)
        wait_until(lambda: 50 in drain_garbage(cluster, client), "the delivery of 7:50")
    finally:
        process.send_signal(signal.SIGCONT)
        process.wait()
    assert not has_entry(client, last_path)
    assert process.returncode != 0
    assert "7:50" in capfd.readouterr().err
    assert cluster.run_json("garbage", "status")["suspensions"] == []
