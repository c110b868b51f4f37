"""No collector gets a location that a file has, whichever program gave it to that file."""

import itertools
import random

import pytest
import ridgeway

from local_cluster import run_program, wait_until
from node_processes import run_nodes
from test_garbage import create_files, drain_garbage
from test_moved_nodes import set_key
from test_wider_locations import fails_with_no_space

MEMORY_LIMIT_MIB = 64


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster(node_count=3)
    cluster.run("admin", "balancer", "off")
    cluster.run("garbage", "enable", "--delay", 0)
    return cluster


@pytest.fixture
def client(cluster):
    """/data has the files 0 to 9 with those objects. /team is on another shard."""
    with ridgeway.Client(cluster.config_path, timeout=60) as opened_client:
        create_files(opened_client, "/data", range(10))
        opened_client.mkdir("/team")
        cluster.run("admin", "migrate", "/team", "--to", 2)
        yield opened_client


def test_reader_cannot_have_the_data_of_another_team_freed(cluster, client, tmp_path):
    config_path = cluster.issue_config(tmp_path, "team", "--read", "/data", "--write", "/team")
    client.seal_tree("/data")
    export = run_program("ridgeway", "--config", config_path, "export", "/data").stdout
    run_program("ridgeway", "--config", config_path, "import", "-",
                stdin=export.replace('"/data', '"/team/copy').encode())
    with ridgeway.Client(config_path, timeout=60) as team_client:
        team_client.create("/team/copy/own", 1, [(7, 100)])
        team_client.remove_tree("/team/copy", permanent=True)
    assert drain_garbage(cluster, client, held_count=10) == [100]
    client.unseal_tree("/data")
    client.remove_tree("/data", permanent=True)
    assert drain_garbage(cluster, client) == list(range(10))


def test_import_of_a_renamed_file_keeps_the_data_of_both(cluster, client):
    export = cluster.run("export", "/data").stdout
    client.rename("/data/1", "/team/renamed")
    cluster.run("import", "-", stdin=export.encode())
    client.delete("/data/1")
    assert drain_garbage(cluster, client, held_count=1) == []
    client.delete("/team/renamed")
    assert drain_garbage(cluster, client) == [1]


def test_unmarked_copy_frees_no_data_of_a_clone(cluster, client):
    client.create("/team/copy", 1, [(7, 1)])
    client.seal_tree("/data")
    client.clone_tree("/data", "/team/clone")
    client.delete("/team/copy")
    assert drain_garbage(cluster, client, held_count=1) == []


def test_update_that_is_reverted_within_the_delay_keeps_its_location(cluster, client):
    cluster.run("garbage", "enable", "--delay", 3600)
    client.update("/data/1", locations=[(7, 100)])
    client.update("/data/1", locations=[(7, 1)])
    cluster.run("garbage", "enable", "--delay", 0)
    assert drain_garbage(cluster, client, held_count=1) == [100]


def test_node_that_the_backlog_has_filled_drains_during_deletes(create_cluster):
    cluster = create_cluster(node_count=1)
    cluster.run("garbage", "enable", "--delay", 0)
    with ridgeway.Client(cluster.config_path, timeout=60) as client:
        create_files(client, "/small", range(20_000))
    cluster.stop()
    set_key(cluster.get_node_directory(1) / "node.toml", "memory_limit_mib", MEMORY_LIMIT_MIB)
    generator = random.Random(1)
    with run_nodes(cluster, 1), ridgeway.Client(cluster.config_path, timeout=60) as client:
        backlog_count = 0
        for index in itertools.count():
            locations = [(8, generator.getrandbits(64)) for _ in range(1000)]
            if fails_with_no_space(client.create, f"/{index}", 1, locations):
                break
            client.delete(f"/{index}")
            backlog_count += len(locations)
        assert backlog_count > 500_000  # Many verifications, each of which pins pages.
        client.update("/small/0", size=2)

        delivered_count = 0
        small_objects = []
        for number in itertools.count(1):
            client.delete(f"/small/{number}")
            batch = client.read_garbage(limit=50_000)
            delivered_count += sum(location.server == 8 for location in batch.locations)
            small_objects += [object_id for server, object_id in batch.locations if server == 7]
            client.acknowledge_garbage(batch)
            if delivered_count >= backlog_count:
                break
        assert delivered_count == backlog_count
        assert sorted(small_objects + drain_garbage(cluster, client)) == list(range(1, number + 1))
        wait_until(lambda: not fails_with_no_space(client.create, "/new", 1, locations),
                   "a create succeeds")
