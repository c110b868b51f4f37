"""`import --update` takes a location from a file only after its new owner has it."""

import errno

import pytest
import ridgeway

from local_cluster import wait_until
from test_garbage import create_files, drain_garbage


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster(node_count=1)
    cluster.run("garbage", "enable", "--delay", 0)
    return cluster


@pytest.fixture
def client(cluster):
    """/data has the files 0 to 29 with those objects. No entry fits into /full."""
    with ridgeway.Client(cluster.config_path, timeout=60) as opened_client:
        create_files(opened_client, "/data", range(30))
        opened_client.mkdir("/full")
        opened_client.set_quota("/full", entries=0)
        yield opened_client


def update_files(cluster, objects_by_path, *arguments, suffix="", **options):
    rows = "".join(f"{path},7:{object_id}\n" for path, object_id in objects_by_path.items())
    return cluster.run("import", "-", "--update", "--timeout", 60, *arguments,
                       stdin=f"path,locations\n{rows}{suffix}".encode(), **options)


def get_objects(client):
    return {path: entry.locations[0].object for path, entry in client.walk("/") if entry.locations}


def is_over_quota(client):
    try:
        client.mkdir("/data/probe")
    except OSError as error:
        assert error.errno == errno.EDQUOT
        return True
    client.rmdir("/data/probe")
    return False


def make_rotation(file_count):
    return {f"/data/{number}": (number + 1) % file_count for number in range(file_count)}


@pytest.mark.parametrize("arguments", [[], ["--keep-going"]])
@pytest.mark.parametrize("bad_line", ["/data/old,7:0", "data/old,7:0\n"])
def test_no_file_loses_a_location_beside_a_malformed_line(cluster, client, bad_line, arguments):
    expected_objects = get_objects(client) | {"/data/new": 101}
    errors = update_files(cluster, {"/data/0": 100, "/data/new": 101}, *arguments, suffix=bad_line,
                          expected_status=1).stderr
    assert "line 2" in errors and "line 4: " in errors
    assert get_objects(client) == expected_objects
    update_files(cluster, {"/data/0": 100, "/data/old": 0})
    assert drain_garbage(cluster, client) == []


@pytest.mark.parametrize("arguments", [[], ["--keep-going"]])
def test_chain_of_moves_waits_for_its_last_owner(cluster, client, arguments):
    initial_objects = get_objects(client)
    moves = {"/data/0": 100, **{f"/data/{number}": number - 1 for number in range(1, 30)},
             "/full/last": 29}
    errors = update_files(cluster, moves, *arguments, expected_status=1).stderr
    assert "quota_exceeded" in errors
    assert get_objects(client) == initial_objects
    client.clear_quota("/full")
    update_files(cluster, moves)
    assert get_objects(client) == moves
    assert sorted(entry.name for entry in client.list("/")) == ["data", "full"]
    assert drain_garbage(cluster, client) == []


def test_sweep_frees_no_location_of_a_failed_line(cluster, client):
    client.seal_tree("/data")
    client.clone_tree("/data", "/clone")
    client.unseal_tree("/data")
    client.remove_tree("/data", permanent=True)
    update_files(cluster, {"/clone/0": 100, "/full/old": 0}, expected_status=1)
    cluster.run("garbage", "sweep")
    assert drain_garbage(cluster, client) == []


@pytest.mark.parametrize("file_count", [2, 30])
@pytest.mark.parametrize("has_admin_role", [False, True])
@pytest.mark.parametrize("delay_s", [0, 3600])
def test_files_exchange_their_locations(cluster, client, tmp_path, file_count, has_admin_role,
                                        delay_s):
    cluster.run("garbage", "enable", "--delay", delay_s)
    expected_objects = get_objects(client) | make_rotation(file_count)
    config_path = (cluster.config_path if has_admin_role
                   else cluster.issue_config(tmp_path, "owner", "--write", "/data"))
    for _ in range(2):
        update_files(cluster, make_rotation(file_count), "--config", config_path)
        assert get_objects(client) == expected_objects
    assert len(list(client.list("/data"))) == 30
    cluster.run("garbage", "enable", "--delay", 0)
    assert drain_garbage(cluster, client) == []


def test_restore_creates_no_file_whose_moved_location_was_freed(cluster, client, tmp_path):
    config_path = cluster.issue_config(tmp_path, "owner", "--write", "/data")
    update_files(cluster, {"/data/0": 100, "/data/new": 0}, "--config", config_path)
    cluster.run("backup", tmp_path / "backup")
    cluster.run("garbage", "disable")
    client.remove_tree("/data", permanent=True)
    freed_objects = drain_garbage(cluster, client)
    cluster.run("restore", tmp_path / "backup", "--path", "/data", expected_status=None)
    assert set(freed_objects).isdisjoint(get_objects(client).values())


def test_each_location_of_a_failed_cycle_has_an_owner(cluster, client):
    client.mkdir("/data/sealed")
    client.create("/data/sealed/file", locations=[(7, 30)])
    client.seal_tree("/data/sealed")
    moves = make_rotation(30) | {"/data/29": 30, "/data/sealed/file": 0}
    errors = update_files(cluster, moves, expected_status=1).stderr
    assert "read_only" in errors and "/data/.ridgeway-moving-" in errors
    objects = {location.object for _, entry in client.walk("/") for location in entry.locations}
    assert objects == set(range(31))
    client.unseal_tree("/data/sealed")
    update_files(cluster, moves)
    assert get_objects(client) == moves
    assert drain_garbage(cluster, client) == []


@pytest.mark.parametrize("is_cycle", [False, True])
def test_only_a_cycle_needs_room_for_temporary_owners(cluster, client, is_cycle):
    initial_objects = get_objects(client)
    client.set_quota("/data", entries=30)
    wait_until(lambda: is_over_quota(client), "the quota refuses a create")
    moves = make_rotation(30) | ({} if is_cycle else {"/data/29": 100})
    errors = update_files(cluster, moves, expected_status=int(is_cycle)).stderr
    assert ("quota_exceeded" in errors) == is_cycle
    assert get_objects(client) == (initial_objects if is_cycle else moves)
    assert drain_garbage(cluster, client) == ([] if is_cycle else [0])
