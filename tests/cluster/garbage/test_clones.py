"""Clones, shared files and the sweep, through Python, the command line and the example."""

import asyncio
import errno
import json
import os
import subprocess
import sys

import pytest
import ridgeway

from local_cluster import REPOSITORY_ROOT, get_program_path, run_program, wait_until
from test_garbage import create_files, drain_garbage


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster(node_count=3)
    cluster.run("admin", "balancer", "off")
    cluster.run("garbage", "enable", "--delay", 0)
    return cluster


@pytest.fixture
def client(cluster):
    """/v1 is sealed, and has the files 0 to 9 with those objects."""
    with ridgeway.Client(cluster.config_path, timeout=60) as opened_client:
        create_files(opened_client, "/v1", range(10))
        opened_client.seal_tree("/v1")
        yield opened_client


def sweep_and_drain(cluster, client):
    cluster.run("garbage", "sweep")
    return drain_garbage(cluster, client)


def remove_version(client, path):
    client.unseal_tree(path)
    client.remove_tree(path, permanent=True)


def export_relative(cluster, root):
    return {path.removeprefix(root): entry | {"path": None}
            for path, entry in cluster.export_entries(root).items()}


def test_clone_copies_every_attribute(cluster, client):
    client.mkdir("/source", mode=0o750, mtime_ns=5)
    cluster.run("admin", "split", "/source", "--fragments", 3)
    for number in range(3):  # More than one chunk of entries.
        first_object = 100 + 7000 * number
        create_files(client, f"/source/{number}/a/b", range(first_object, first_object + 7000))
    client.mkdir("/source/empty", uid=7, user_attributes={"a": b"1"})
    client.create("/source/striped", 9, [(1, 1), (2, 2)], layout=("stripes", 4), mode=0o600)
    client.create_symlink("/source/link", "striped")
    seal_id = client.seal_tree("/source")
    mtime_ns = client.lookup("/source/striped").mtime_ns

    assert client.clone_tree("/source", "/copy") == client.get_disk_usage("/source")
    assert export_relative(cluster, "/copy") == export_relative(cluster, "/source")
    assert (client.lookup("/copy").mode, client.lookup("/copy").mtime_ns) == (0o750, 5)
    assert (client.get_seal("/source"), client.get_seal("/copy")) == (seal_id, None)
    assert client.lookup("/source/striped").mtime_ns == mtime_ns
    assert [path for path, entry in client.walk("/copy")
            if entry.type == "file" and not entry.is_shared] == ["/copy/link"]
    assert cluster.run_json("clone", "/source/0", "/part")["file_count"] == 7000
    assert sorted(entry.name for entry in client.list("/")) == ["copy", "part", "source", "v1"]
    cluster.run("admin", "check")


def test_only_the_last_owner_releases_a_location(cluster, client):
    async def clone():
        async with ridgeway.AsyncClient(cluster.config_path) as async_client:
            await async_client.clone_tree("/v1", "/v2")

    asyncio.run(clone())
    cluster.run("admin", "migrate", "/v2", "--to", get_owner_shard(cluster, "/v1") % 3 + 1)
    client.delete("/v2/0")
    client.update("/v2/1", locations=[(7, 101)])
    assert client.create("/v2/2", locations=[(7, 102)], replace=True).is_shared
    client.create("/new", locations=[(7, 103)])
    client.rename("/new", "/v2/3", replace=True)
    wait_until(lambda: cluster.run_json("garbage", "status")["candidate_count"] == 4, "candidates")
    assert sweep_and_drain(cluster, client) == []

    client.unseal_tree("/v1")
    client.remove_tree("/v1")
    client.delete("/v2/4")
    assert sweep_and_drain(cluster, client) == []
    client.purge_trash(client.list_trash()[0].id)
    assert drain_garbage(cluster, client) == []
    cluster.stop()
    cluster.start()
    assert sweep_and_drain(cluster, client) == [0, 1, 2, 3, 4]
    client.remove_tree("/v2", permanent=True)
    assert sweep_and_drain(cluster, client) == [5, 6, 7, 8, 9, 101, 102, 103]
    assert cluster.run_json("garbage", "status")["candidate_count"] == 0
    cluster.run("admin", "check")


def get_owner_shard(cluster, path):
    return cluster.run_json("route", path)["fragment_shards"][0]


def test_sweep_queues_each_location_once(cluster, client):
    create_files(client, "/large", range(100, 40_100))  # Three pages of candidates for each tree.
    client.seal_tree("/large")
    client.clone_tree("/large", "/copy")
    client.rename("/copy/100", "/kept")
    for path in ("/large", "/copy"):
        remove_version(client, path)
    assert cluster.run_json("garbage", "sweep") == {"candidate_count": 79_999,
                                                    "queued_count": 39_999}
    assert drain_garbage(cluster, client) == list(range(101, 40_100))


@pytest.mark.parametrize("is_remote", [False, True])
def test_rename_inherits_the_mark_with_a_location(cluster, client, is_remote):
    client.clone_tree("/v1", "/v2")
    client.mkdir("/staging")
    if is_remote:
        cluster.run("admin", "migrate", "/staging", "--to", get_owner_shard(cluster, "/v2") % 3 + 1)
    client.create("/staging/appended", 2, [(7, 0), (7, 100)])
    client.rename("/staging/appended", "/v2/0", replace=True)
    assert client.delete("/v2/0").is_shared
    assert sweep_and_drain(cluster, client) == [100]


@pytest.mark.parametrize("source, destination, error_number", [
    ("/open", "/copy", errno.EINVAL), ("/missing", "/copy", errno.ENOENT),
    ("/v1/0", "/copy", errno.ENOTDIR), ("/v1", "/open", errno.EEXIST), ("/v1", "/", errno.EEXIST),
    ("/v1", "/missing/copy", errno.ENOENT), ("/v1", "/v1/copy", errno.EROFS),
    ("/v1", "relative", errno.EINVAL)])
def test_refused_clone_changes_nothing(client, source, destination, error_number):
    client.mkdir("/open")
    entries = dict(client.walk("/"))
    with pytest.raises(OSError) as raised:
        client.clone_tree(source, destination)
    assert raised.value.errno == error_number
    assert dict(client.walk("/")) == entries


def test_failed_clone_removes_its_copies(cluster, client):
    client.mkdir("/team")
    client.set_quota("/team", entries=5)
    with pytest.raises(OSError) as raised:
        client.clone_tree("/v1", "/team/v2")
    assert raised.value.errno == errno.EDQUOT
    assert list(client.list("/team")) == []
    assert sweep_and_drain(cluster, client) == []


def test_repetition_removes_the_copies_of_a_killed_clone(cluster, client):
    create_files(client, "/large", range(100, 50_100))
    client.seal_tree("/large")
    client.mkdir("/copies")

    def is_killed_while_staging():
        with subprocess.Popen([get_program_path("ridgeway"), "--config", cluster.config_path,
                               "clone", "/large", "/copies/v2"]) as process:
            while process.poll() is None and not list(client.list("/copies")):
                pass
            process.kill()
        if client.lookup_many(["/copies/v2"])[0]:
            client.remove_tree("/copies/v2", permanent=True)
        return list(client.list("/copies"))

    wait_until(is_killed_while_staging, "a staging directory")
    assert client.clone_tree("/large", "/copies/v2").file_count == 50_000
    assert [entry.name for entry in client.list("/copies")] == ["v2"]
    assert sweep_and_drain(cluster, client) == []


def test_seal_permits_only_the_mark(client):
    version = client.lookup("/v1/0").version
    marked = client.update("/v1/0", shared=True)
    assert marked.is_shared and marked.version == version + 1
    for change in ({"size": 5}, {"locations": []}, {"mode": 0o600}, {"mtime_ns": 1}):
        with pytest.raises(OSError) as raised:
            client.update("/v1/1", shared=True, **change)
        assert raised.value.errno == errno.EROFS
    client.mkdir("/directory")
    with pytest.raises(IsADirectoryError):
        client.update("/directory", shared=True)


def test_reader_clones_only_a_marked_tree(cluster, client, tmp_path):
    client.mkdir("/mine")
    config_path = cluster.issue_config(tmp_path, "reader", "--read", "/v1", "--write", "/mine")
    with ridgeway.Client(config_path, timeout=60) as reader:
        with pytest.raises(PermissionError):
            reader.clone_tree("/v1", "/mine/copy")
        client.clone_tree("/v1", "/v2")
        assert reader.clone_tree("/v1", "/mine/copy").file_count == 10


def test_programs_that_free_data_get_no_shared_location(cluster, client, tmp_path):
    cluster.run("garbage", "disable")
    config_path = cluster.issue_config(tmp_path, "owner", "--write", "/")
    result = run_program("ridgeway", "--config", config_path, "clone", "/v1", "/v2",
                         expected_status=1)
    assert "only the admin role can share a file" in result.stderr
    client.clone_tree("/v1", "/v2")
    assert client.delete("/v2/0").locations == []
    assert client.rename("/v2/1", "/v2/2", replace=True).locations == []
    assert client.lookup("/v2/2").locations == [(7, 1)]
    cluster.run("garbage", "enable")
    assert sweep_and_drain(cluster, client) == []


def test_restore_marks_a_file_that_predates_the_clone(cluster, client, tmp_path):
    cluster.run("garbage", "enable", "--delay", 3600)
    cluster.run("backup", tmp_path / "backup")
    client.clone_tree("/v1", "/v2")
    remove_version(client, "/v1")
    client.delete("/v2/0")
    assert cluster.run_json("garbage", "sweep")["queued_count"] == 1
    cluster.run("restore", tmp_path / "backup", "--path", "/v1")
    assert [entry.name for entry in client.list("/v1") if not entry.is_shared] == ["0"]
    cluster.run("admin", "check")
    cluster.run("garbage", "enable", "--delay", 0)
    remove_version(client, "/v1")
    assert sweep_and_drain(cluster, client) == [0]


def test_new_cluster_restores_clones(cluster, client, create_cluster, tmp_path):
    cluster.run("garbage", "enable", "--delay", 3600)
    client.clone_tree("/v1", "/v2")
    cluster.run("backup", tmp_path / "backup")
    other = create_cluster(node_count=1)
    other.run("restore", tmp_path / "backup")
    assert other.export_entries() == cluster.export_entries()
    assert other.run_json("garbage", "status")["suspensions"] == []


def test_check_reports_an_unmarked_owner_and_enable_marks_it(cluster, client):
    client.clone_tree("/v1", "/v2")
    client.create("/unmarked", locations=[(7, 3)])
    assert cluster.run_json("admin", "check", expected_status=1)["shared_location_count"] == 1
    cluster.run("garbage", "disable")
    cluster.run("garbage", "enable")
    assert client.lookup("/unmarked").is_shared
    cluster.run("admin", "check")


def test_import_shares_the_marked_lines(cluster, client):
    lines = [{"path": "/m/a", "locations": [[7, 100]], "is_shared": True},
             {"path": "/m/b", "locations": [[7, 100], [7, 0]], "is_shared": True},
             {"path": "/m/c", "locations": [[7, 101]], "is_shared": False}]
    cluster.run("import", "-", stdin="".join(json.dumps(line) + "\n" for line in lines).encode())
    shared_paths = {path for path, entry in client.walk("/") if entry.is_shared}
    assert shared_paths == {"/m/a", "/m/b", "/v1/0"}
    cluster.run("import", "-", "--mirror", "/m", "--expected-count", 1,
                stdin=b"path,locations\n/m/a,7:100\n")
    assert client.lookup("/m/a").is_shared
    assert sweep_and_drain(cluster, client) == [101]


def test_example_of_two_versions(cluster, tmp_path):
    environment = os.environ | {
        "PYTHONPATH": os.pathsep.join(sys.path),
        "PATH": os.pathsep.join([str(get_program_path("ridgeway").parent), os.environ["PATH"]])}
    lines = subprocess.check_output(
        [sys.executable, REPOSITORY_ROOT / "examples" / "dataset_versions.py", "/data", "--config",
         cluster.config_path, "--object-store", tmp_path], env=environment, text=True).splitlines()
    assert lines[0].startswith("/data/v1: ") and "+ 1.00" not in lines[0]
    assert lines[1:] == ["freed 1 objects", "/data/v2: y = 3.00x + 1.00 from 1600 rows"]
    assert sum(path.is_file() for path in tmp_path.rglob("*")) == 8


def test_clone_of_paths_at_the_length_limit(cluster, tmp_path):
    with ridgeway.Client(cluster.issue_config(tmp_path, "team", "--write", "/")) as team_client:
        parent = "/s" + 16 * ("/" + 250 * "d")
        name_bytes = 4096 - len(parent) - 1
        team_client.mkdir(f"{parent}/{name_bytes * 'd'}", parents=True)
        team_client.create(f"{parent}/{name_bytes * 'f'}", size=7)
        team_client.seal_tree("/s")
        team_client.clone_tree("/s", "/c")
        assert team_client.lookup(f"/c{parent[2:]}/{name_bytes * 'f'}").size == 7
        assert team_client.lookup(f"/c{parent[2:]}/{name_bytes * 'd'}")
        with pytest.raises(OSError) as raised:
            team_client.create(f"/c{parent[2:]}/{name_bytes * 'f'}f")
        assert raised.value.errno == errno.ENAMETOOLONG


@pytest.mark.parametrize("suffix", [
    "/notes.ridgeway-clone-x", "/.ridgeway-clone-x/file", "/.ridgeway-clone-" + 25 * "a" + "/file",
    "/.ridgeway-clone-01234567-0123456789abcdef",
    "/.ridgeway-clone-01234567-0123456789abcdef/file"])
def test_path_that_resembles_a_staging_path_has_the_usual_limit(cluster, tmp_path, suffix):
    with ridgeway.Client(cluster.issue_config(tmp_path, "team", "--write", "/")) as team_client:
        parent = "/similar" + 16 * ("/" + 250 * "d")
        path = f"{parent}/{(4096 - len(parent) - len(suffix)) * 'p'}{suffix}"
        assert len(path) == 4097
        team_client.mkdir(path.rpartition("/")[0], parents=True)
        with pytest.raises(OSError) as raised:
            team_client.create(path)
        assert raised.value.errno == errno.ENAMETOOLONG
