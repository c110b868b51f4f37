"""No collector gets a location that a file has, whichever program gave it to that file."""

import itertools
import random
import subprocess
import time

import pytest
import ridgeway

from expected_failure import convert_setup_assertions
from local_cluster import get_program_path, run_program, wait_until
from node_processes import run_nodes
from test_garbage import create_files, drain_garbage
from test_moved_nodes import set_key
from test_wider_locations import fails_with_no_space

MEMORY_LIMIT_MIB = 64
CHUNK_RECORD_COUNT = 65_536  # An import writes no record before it has parsed this many.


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


def start_blocked_import(config_path, directory, first_lines, last_lines=""):
    """The import reports bad lines to its stderr, so it blocks before `last_lines` until that is
    read."""
    input_path = directory / "blocked.csv"
    input_path.write_text("path,locations\n" + first_lines + "relative,\n" * 20_000 + last_lines)
    process = subprocess.Popen([get_program_path("ridgeway"), "--config", config_path,
                                "--timeout=60", "import", "--update", "--keep-going", input_path],
                               stderr=subprocess.PIPE)
    while b"relative" not in process.stderr.readline():
        assert process.poll() is None
    return process


def test_import_waits_for_a_collector_that_earlier_imports_have_starved(cluster, client, tmp_path):
    client.delete("/data/1")
    with start_blocked_import(cluster.config_path, tmp_path, "/data/first,7:100\n") as process:
        assert not client.read_garbage().locations
        time.sleep(8)  # The collector's polling interval.
        assert not client.read_garbage().locations
        process.communicate()
    input_path = tmp_path / "second.csv"
    input_path.write_text("path,locations\n/data/second,7:101\n")
    with subprocess.Popen([get_program_path("ridgeway"), "--config", cluster.config_path,
                           "--timeout=60", "import", input_path],
                          stderr=subprocess.PIPE, text=True) as process:
        assert "for a delivery of garbage" in process.stderr.readline()
        assert drain_garbage(cluster, client) == [1]
        assert process.wait(timeout=60) == 0
    assert client.lookup("/data/second").locations == [(7, 101)]


def start_blocked_move(cluster, client, directory, last_lines=""):
    """A writer's import gives the objects of /data/1 and /data/2 to /data/new and /data/kept."""
    config_path = cluster.issue_config(directory, "writer", "--write", "/data")
    padding = "".join(f"/data/padding/{index},\n" for index in range(CHUNK_RECORD_COUNT))
    process = start_blocked_import(
        config_path, directory, "/data/new,7:1\n/data/kept,7:2\n" + padding,
        last_lines="/data/1,7:101\n/data/2,7:102\n" + last_lines)
    wait_until(lambda: client.lookup_many(["/data/new"])[0], "/data/new exists")
    return process


@pytest.mark.parametrize("is_renamed", [False, True])
@pytest.mark.parametrize("initial_delay_s", [0, 3600])
def test_moved_location_is_delivered_once_its_new_owner_is_gone(cluster, client, tmp_path,
                                                                is_renamed, initial_delay_s):
    cluster.run("garbage", "enable", "--delay", initial_delay_s)
    with start_blocked_move(cluster, client, tmp_path) as process:
        cluster.run("garbage", "enable", "--delay", 0)
        if is_renamed:
            client.rename("/data/new", "/team/renamed")
        else:
            client.delete("/data/new")
        client.delete("/data/3")
        assert drain_garbage(cluster, client, held_count=1) == [3]
        process.communicate()
    assert client.lookup("/data/1").locations == [(7, 101)]
    assert drain_garbage(cluster, client, held_count=is_renamed) == ([] if is_renamed else [1])


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="only the import's last step queues an abandoned location")
def test_killed_update_leaks_no_moved_location(cluster, client, tmp_path):
    # These lines fill the chunk, and the bad ones block the import again.
    last_lines = "".join(f"/data/later/{index},\n" for index in range(CHUNK_RECORD_COUNT))
    with convert_setup_assertions(), start_blocked_move(
            cluster, client, tmp_path, last_lines + "again,\n" * 20_000) as process:
        client.delete("/data/new")
        assert drain_garbage(cluster, client, held_count=1) == []
        while b"again" not in process.stderr.readline():
            assert process.poll() is None
        wait_until(lambda: [client.lookup(f"/data/{number}").locations for number in (1, 2)]
                   == [[(7, 101)], [(7, 102)]], "the old owners have lost their locations")
        process.kill()
    assert drain_garbage(cluster, client) == [1]
