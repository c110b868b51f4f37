"""An earlier entry of the backlog does not free a file that is removed with the queue off."""

import concurrent.futures
import threading
import time

import pytest
import ridgeway

from expected_failure import convert_setup_assertions
from test_garbage import create_files, drain_garbage

REMEMBERED_DELIVERY_COUNT = 32_768


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster(node_count=3)
    cluster.run("admin", "balancer", "off")
    cluster.run("garbage", "enable", "--delay", 0)
    return cluster


@pytest.fixture
def client(cluster):
    """The backlog has the objects 1 and 2. /kept/1, on another shard, has object 1."""
    with ridgeway.Client(cluster.config_path, timeout=60) as opened_client:
        create_files(opened_client, "/kept", [1])
        cluster.run("admin", "migrate", "/kept", "--to", 2)
        create_files(opened_client, "/deleted", [1, 2])
        opened_client.delete_many(["/deleted/1", "/deleted/2"])
        yield opened_client


def test_disable_keeps_the_data_of_a_file_that_is_removed_later(cluster, client, tmp_path):
    cluster.run("backup", tmp_path / "backup")
    assert cluster.run_json("garbage", "disable")["suspensions"] == []
    client.remove_tree("/kept", permanent=True)
    assert drain_garbage(cluster, client) == [2]
    cluster.run("restore", tmp_path / "backup", "--path", "/kept")
    assert client.lookup("/kept/1").locations[0].object == 1


def test_restore_refuses_a_file_that_an_earlier_entry_has_freed(cluster, client, tmp_path):
    cluster.run("backup", tmp_path / "backup")
    cluster.run("garbage", "disable", "--skip-check")
    client.remove_tree("/kept", permanent=True)
    assert drain_garbage(cluster, client) == [1, 2]
    result = cluster.run("restore", tmp_path / "backup", "--path", "/kept", expected_status=1)
    assert 'delivered the location 7:1 of "/kept/1"' in result.stderr
    assert "/kept/1" not in cluster.export_entries()
    assert cluster.run_json("garbage", "status")["suspensions"] == []


def test_restore_refuses_after_a_forgotten_delivery_of_an_earlier_entry(cluster, client, tmp_path):
    create_files(client, "/later", range(100, 100 + REMEMBERED_DELIVERY_COUNT))
    client.remove_tree("/later", permanent=True)
    cluster.run("garbage", "disable")
    create_files(client, "/reused", [2])
    cluster.run("garbage", "enable", "--skip-check")
    cluster.run("backup", tmp_path / "backup")
    cluster.run("garbage", "disable", "--skip-check")
    client.remove_tree("/reused", permanent=True)
    assert 2 in drain_garbage(cluster, client)
    result = cluster.run("restore", tmp_path / "backup", "--path", "/reused", expected_status=1)
    assert "has forgotten" in result.stderr


@pytest.mark.parametrize("options", [[], ["--parts"]])
def test_backup_with_the_queue_off_keeps_the_data_of_its_files(cluster, client, tmp_path, options):
    queue_large_backlog(client)
    cluster.run("garbage", "disable", "--skip-check")
    create_files(client, "/reused", [2])
    result = cluster.run("backup", tmp_path / "backup", *options)
    assert "removed 2 locations" in result.stderr and "warning" not in result.stderr
    client.remove_tree("/kept", permanent=True)
    client.remove_tree("/reused", permanent=True)
    assert drain_garbage(cluster, client) == list(range(33_000))  # Those of the large backlog.
    cluster.run("restore", tmp_path / "backup", "--merge")  # Despite the forgotten deliveries.
    assert {"/kept/1", "/reused/2"} <= cluster.export_entries().keys()


def test_restore_refuses_a_backup_without_a_search_after_a_forgotten_delivery(cluster, client,
                                                                              tmp_path):
    assert client.read_garbage().locations == [(7, 2)]  # No backup can then remove this entry.
    queue_large_backlog(client)
    cluster.run("garbage", "disable")
    create_files(client, "/reused", [2])
    assert "may free the data of a file" in cluster.run("backup", tmp_path / "backup").stderr
    client.remove_tree("/reused", permanent=True)
    assert 2 in drain_garbage(cluster, client)
    result = cluster.run("restore", tmp_path / "backup", "--path", "/reused", expected_status=1)
    assert "has forgotten" in result.stderr


def test_backup_searches_the_backlog_of_a_shard_that_answers_late(create_cluster, tmp_path):
    cluster = create_cluster(node_count=5)
    cluster.run("admin", "balancer", "off")
    status = cluster.run_json("status", "--wait")
    other_nodes = {node["id"] for node in status["nodes"]} - set(status["controller"]["replicas"])
    shard = next(shard for shard in status["shards"] if other_nodes <= set(shard["replicas"]))
    cluster.run("mkdir", "/data")
    cluster.run("admin", "migrate", "/data", "--to", shard["id"])
    cluster.run("garbage", "enable", "--delay", 3600)
    cluster.run("create", "/data/deleted", "--location", "7:1")
    cluster.run("rm", "/data/deleted")
    cluster.run("garbage", "disable")
    cluster.run("create", "/data/file", "--location", "7:1")
    ports = {int(node["address"].rsplit(":", 1)[1])
             for node in status["nodes"] if node["id"] in other_nodes}
    cluster.stop_nodes(*[number for number in cluster.get_node_numbers()
                         if cluster.get_node_port(number) in ports])
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        backup = executor.submit(cluster.run, "backup", tmp_path / "backup")
        time.sleep(3)  # Its first poll of the queues has then failed for that shard.
        cluster.start()
        assert "removed 1 locations" in backup.result().stderr


def test_backup_warns_of_a_file_whose_location_a_collector_has_read(cluster, client, tmp_path):
    assert client.read_garbage().locations == [(7, 2)]
    cluster.run("garbage", "disable")
    create_files(client, "/reused", [2])
    assert "may free the data of a file" in cluster.run("backup", tmp_path / "backup").stderr
    assert cluster.run_json("garbage", "status")["location_count"] == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the removal leaves no evidence")
def test_file_that_gets_a_queued_location_with_the_queue_off_keeps_its_data(cluster, client):
    cluster.run("garbage", "disable")
    create_files(client, "/reused", [2])
    client.delete("/reused/2")
    assert drain_garbage(cluster, client, held_count=1) == []


def test_disable_keeps_the_record_of_an_unacknowledged_delivery(cluster, client):
    assert client.read_garbage().locations == [(7, 2)]
    create_files(client, "/reused", [2])
    client.delete("/reused/2")
    cluster.run("garbage", "disable")
    result = cluster.run("import", "-", stdin=b"path,locations\n/new,7:2\n", expected_status=1)
    assert "has delivered" in result.stderr


def queue_large_backlog(client):
    for index in range(33):
        client.create("/large", locations=[(8, 1000 * index + offset) for offset in range(1000)])
        client.delete("/large")


@pytest.mark.parametrize("commands, expected_status", [
    (["enable", "enable"], 0), (["disable"], 0), (["disable", "enable"], 0),
    (["disable --skip-check", "enable", "enable"], 1)])
def test_forgotten_delivery_matters_only_after_a_disable_without_a_search(
        cluster, client, tmp_path, commands, expected_status):
    queue_large_backlog(client)
    cluster.run("backup", tmp_path / "backup")
    assert len(drain_garbage(cluster, client, held_count=1)) == 33_001
    cluster.run("garbage", "enable", "--delay", 3600)
    client.remove_tree("/kept", permanent=True)
    for command in commands:
        cluster.run("garbage", *command.split())
    result = cluster.run("restore", tmp_path / "backup", "--path", "/kept",
                         expected_status=expected_status)
    assert ("has forgotten" in result.stderr) == (expected_status == 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the shard has forgotten deliveries")
def test_restore_accepts_a_harmless_backup_after_a_disable_without_a_search(cluster, client,
                                                                            tmp_path):
    with convert_setup_assertions():
        create_files(client, "/harmless", [10**6])
        queue_large_backlog(client)
        cluster.run("backup", tmp_path / "backup")
        cluster.run("garbage", "disable", "--skip-check")
        client.remove_tree("/harmless", permanent=True)
        assert 10**6 not in drain_garbage(cluster, client, held_count=1)
    cluster.run("restore", tmp_path / "backup", "--path", "/harmless")


def test_disable_finds_the_release_of_a_concurrent_rename_between_shards(cluster, client):
    stop_event = threading.Event()

    def replace_copies(index):
        while not stop_event.is_set():
            client.create(f"/kept/copy{index}", locations=[(7, 1)], replace=True)
            client.create(f"/new{index}")
            client.rename(f"/new{index}", f"/kept/copy{index}", replace=True)

    with concurrent.futures.ThreadPoolExecutor(8) as executor:
        futures = [executor.submit(replace_copies, index) for index in range(8)]
        try:
            for _ in range(20):
                cluster.run("garbage", "enable", "--skip-check")
                assert cluster.run_json("garbage", "disable")["location_count"] == 1  # Object 2.
        finally:
            stop_event.set()
        for future in futures:
            future.result()
