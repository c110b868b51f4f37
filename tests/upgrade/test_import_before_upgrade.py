"""The current command imports no location that a node of the previous release has delivered."""

import contextlib
import subprocess

import pytest
import ridgeway

from expected_failure import convert_setup_assertions
from local_cluster import LocalCluster, reserve_ports
from mixed_cluster import CURRENT, PREVIOUS, run_previous_cluster


def queue_file_and_later_locations(client, path):
    client.delete(path)
    for index in range(33):
        client.create("/later", locations=[(8, 1000 * index + offset) for offset in range(1000)])
        client.delete("/later")


def free_queued_locations(client):
    remaining_count = 33_001
    while remaining_count > 0:
        batch = client.read_garbage(limit=50_000)
        client.acknowledge_garbage(batch)
        remaining_count -= len(batch.locations)


def free_file_and_later_locations(client, path):
    queue_file_and_later_locations(client, path)
    free_queued_locations(client)


@pytest.mark.upgrades_from("0.2.0", "0.3.0")
def test_import_refuses_a_delivery_that_an_old_leader_does_not_report(tmp_path):
    with run_previous_cluster(tmp_path / "cluster") as cluster:
        cluster.run_with(PREVIOUS, "garbage", "enable", "--delay", 0)
        cluster.run("mkdir", "/data")
        cluster.run("create", "/data/file", "--location", "7:1")
        export = cluster.run("export", "/data").stdout
        with ridgeway.Client(cluster.config_path, timeout=60) as client:
            free_file_and_later_locations(client, "/data/file")
        result = cluster.run("import", "-", stdin=export.encode(), expected_status=1)
        assert "may have been freed" in result.stderr
        cluster.run("import", "-", stdin=b"path,locations\n/data/new,7:2\n")
        assert list(cluster.export_entries("/data")) == ["/data/new"]


@pytest.mark.upgrades_from("0.3.0")
def test_timestamps_of_an_old_leader_date_its_forgotten_deliveries(tmp_path):
    def export_data(name):
        with open(tmp_path / name, "wb") as output:
            subprocess.run([CURRENT.get_program_path("ridgeway"), "--config", cluster.config_path,
                            "export", "/data"], stdout=output, check=True)

    with run_previous_cluster(tmp_path / "cluster") as cluster:
        for delay_s in [60, 1]:
            cluster.run("garbage", "enable", "--delay", delay_s)
        with ridgeway.Client(cluster.config_path, timeout=60) as client:
            client.mkdir("/data")
            for object_id in [1, 2]:
                client.create(f"/data/{object_id}", locations=[(7, object_id)])
            export_data("outdated.jsonl")
            free_file_and_later_locations(client, "/data/1")
            export_data("current.jsonl")
            client.delete("/data/2")
        cluster.run("import", tmp_path / "current.jsonl")
        result = cluster.run("import", tmp_path / "outdated.jsonl", expected_status=1)
        assert "may have been freed" in result.stderr
        assert list(cluster.export_entries("/data")) == ["/data/2"]


@pytest.mark.upgrades_from("0.2.0", "0.3.0")
def test_disable_searches_the_backlog_of_old_nodes(tmp_path):
    with run_previous_cluster(tmp_path / "cluster") as cluster:
        cluster.run("garbage", "enable", "--delay", 3600)
        for path in ["/file", "/copy"]:
            cluster.run("create", path, "--location", "7:1")
        cluster.run("rm", "/copy")
        status = cluster.run_json("garbage", "disable")
        assert (status["location_count"], status["suspensions"]) == (0, [])


@pytest.mark.upgrades_from("0.3.0")
def test_restore_of_an_old_backup_refuses_after_a_forgotten_delivery(tmp_path):
    with run_previous_cluster(tmp_path / "cluster") as cluster:
        cluster.run("garbage", "enable", "--delay", 0)
        with ridgeway.Client(cluster.config_path, timeout=60) as client:
            client.mkdir("/data")
            for path in ["/data/file", "/data/copy"]:
                client.create(path, locations=[(7, 1)])
            queue_file_and_later_locations(client, "/data/copy")
            cluster.run_with(PREVIOUS, "backup", tmp_path / "backup")
            cluster.run_with(PREVIOUS, "garbage", "disable")
            client.remove_tree("/data", permanent=True)
            free_queued_locations(client)
        result = cluster.run("restore", tmp_path / "backup", "--path", "/data", expected_status=1)
        assert "has forgotten" in result.stderr


@pytest.mark.upgrades_from("0.3.0")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="that restore recorded no time")
def test_import_refuses_a_freed_location_after_a_restore_by_the_previous_release(tmp_path):
    with convert_setup_assertions(), run_previous_cluster(tmp_path / "source") as source:
        source.run("garbage", "enable", "--delay", 0)
        source.run("mkdir", "/data")
        source.run("create", "/data/file", "--location", "7:1")
        export = source.run("export", "/data").stdout
        with ridgeway.Client(source.config_path, timeout=60) as client:
            free_file_and_later_locations(client, "/data/file")
        source.run("garbage", "enable", "--delay", 3600)
        source.run_with(PREVIOUS, "backup", tmp_path / "backup")
    with run_previous_cluster(tmp_path / "restored") as restored:
        restored.run_with(PREVIOUS, "restore", tmp_path / "backup")
        restored.run("import", "-", stdin=export.encode(), expected_status=1)


@pytest.mark.upgrades_from("0.3.0")
def test_restore_gives_old_nodes_the_settings_of_a_queue_with_releases(tmp_path):
    with run_previous_cluster(tmp_path / "source") as source:
        source.run("garbage", "enable", "--delay", 3600)
        source.run("create", "/file", "--location", "7:1")
        source.run("rm", "/file")
        source.run("backup", tmp_path / "backup")
    with run_previous_cluster(tmp_path / "restored") as restored:
        restored.run("restore", tmp_path / "backup")
        assert restored.run_json("garbage", "status")["delay_s"] == 3600


@contextlib.contextmanager
def run_current_cluster(directory):
    with reserve_ports() as base_port:
        cluster = LocalCluster(directory, 1, base_port)
        try:
            cluster.start()
            yield cluster
        finally:
            cluster.kill_all_nodes()


@pytest.mark.upgrades_from("0.3.0")
@pytest.mark.parametrize("release", [PREVIOUS, CURRENT], ids=["previous", "current"])
def test_previous_release_restores_a_backup_of_a_current_cluster(tmp_path, release):
    with (run_current_cluster(tmp_path / "source") as first,
          run_current_cluster(tmp_path / "standby") as second):
        first.run("garbage", "enable", "--delay", 3600)
        first.run("create", "/file", "--location", "7:1")
        first.run("rm", "/file")
        first.run("backup", tmp_path / "first")
        second.run("restore", tmp_path / "first")
        second.run("garbage", "enable", "--delay", 7200)
        subprocess.run([release.get_program_path("ridgeway"), "--config", second.config_path,
                        "backup", tmp_path / "second"], check=True)
    with run_previous_cluster(tmp_path / "restored") as restored:
        restored.run_with(PREVIOUS, "restore", tmp_path / "second")
        assert restored.run_json("garbage", "status")["delay_s"] == 7200


@pytest.mark.upgrades_from("0.3.0")
def test_old_backup_of_a_restored_cluster_keeps_its_inherited_deliveries(tmp_path):
    with (run_current_cluster(tmp_path / "source") as first,
          run_current_cluster(tmp_path / "standby") as second,
          run_current_cluster(tmp_path / "restored") as third):
        first.run("garbage", "enable", "--delay", 3600)
        first.run("create", "/file", "--location", "7:1")
        export = first.run("export", "/").stdout
        first.run("rm", "/file")
        first.run("backup", tmp_path / "first")
        second.run("restore", tmp_path / "first")
        subprocess.run([PREVIOUS.get_program_path("ridgeway"), "--config", second.config_path,
                        "backup", tmp_path / "second"], check=True)
        third.run("restore", tmp_path / "second")
        result = third.run("import", "-", stdin=export.encode(), expected_status=1)
        assert "may have been freed" in result.stderr
