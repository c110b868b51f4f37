"""Undoing a removal: the trash, a partial restore of a backup, and the events of both."""

import asyncio
import json
import time

import pytest
import ridgeway

from local_cluster import run_program, wait_until


@pytest.fixture
def client(cluster):
    with ridgeway.Client(cluster.config_path) as open_client:
        yield open_client


def create_tree(cluster, path, server=7):
    """Creates 30 files in a directory that has a fragment on each shard."""
    with ridgeway.Client(cluster.config_path) as client:
        client.mkdir(f"{path}/sub", parents=True)
        cluster.run("admin", "split", f"{path}/sub", "--fragments", 3)
        client.create_many((f"{path}/sub/{index}", index, [(server, index)]) for index in range(30))
    return cluster.export_entries(path)


def list_trash(cluster):
    return [json.loads(line) for line in cluster.run("trash", "ls", "--json").stdout.splitlines()]


def find_tree(client, path):
    tree, = (tree for tree in client.list_trash() if tree.path == path)
    return tree


def test_commands_restore_and_purge(cluster, client, directory):
    path = f"{directory}/tree"
    create_tree(cluster, path)
    entries = dict(client.walk(directory))
    cluster.run("rm", "-r", path)
    assert not list(client.walk(directory))
    tree, = (tree for tree in list_trash(cluster) if tree["path"] == path)
    assert tree["removed_by"] == "admin"
    assert abs(tree["removed_at_ns"] / 1e9 - time.time()) < 60
    assert tree["id"] in cluster.run("trash", "ls").stdout

    client.mkdir(path)
    assert "exists" in cluster.run("trash", "restore", tree["id"], expected_status=1).stderr
    client.rmdir(path)
    cluster.run("trash", "restore", tree["id"])
    assert dict(client.walk(directory)) == entries
    assert "not_found" in cluster.run("trash", "restore", tree["id"], expected_status=1).stderr

    client.remove_tree(path)
    trash_id = find_tree(client, path).id
    assert "parent does not exist" in cluster.run("trash", "restore", trash_id, "--to", "/no/dir",
                                                  expected_status=1).stderr
    cluster.run("trash", "restore", trash_id, "--to", f"{directory}/other")
    assert client.get_disk_usage(f"{directory}/other").file_count == 30

    client.remove_tree(f"{directory}/other")
    for bad_id in ("", "1", "1-0", "999-5", "1-99999999999999999999999"):
        cluster.run("trash", "purge", bad_id, expected_status=1)
    assert list_trash(cluster)
    cluster.run("trash", "purge")
    cluster.run("rm", "-r", "--permanent", directory)
    assert not list_trash(cluster)
    cluster.run("admin", "check")


def test_async_client(cluster, directory):
    async def run():
        async with ridgeway.AsyncClient(cluster.config_path) as client:
            await client.remove_tree(directory)
            await client.restore_trash((await client.list_trash())[-1].id)
            await client.remove_tree(directory)
            tree = (await client.list_trash())[-1]
            await client.purge_trash(tree.id)
            with pytest.raises(FileNotFoundError):
                await client.restore_trash(tree.id)

    asyncio.run(run())


def test_trash_takes_no_path_from_users(cluster, client, directory):
    names = {entry.name for entry in client.list("/")}
    deepest_path = f"{directory}/".ljust(32, "d") + "/d" * ((4096 - 32) // 2)
    record = {"path": deepest_path, "type": "directory"}
    cluster.run("import", "-", stdin=json.dumps(record).encode())
    client.remove_tree(deepest_path)
    assert {entry.name for entry in client.list("/")} == names
    tree = find_tree(client, deepest_path)
    for operation in (lambda: client.lookup("/.."), lambda: client.lookup("/../a"),
                      lambda: client.mkdir(tree.trash_path[:-1] + "e"),
                      lambda: client.rmdir(tree.trash_path),
                      lambda: client.remove_tree(tree.trash_path),
                      lambda: client.remove_tree(tree.trash_path[:-2], permanent=True),
                      lambda: client.rename(tree.trash_path[:-2], f"{directory}/x"),
                      lambda: client.rename(directory, "/../trash-1/5")):
        with pytest.raises(OSError, match="Errno 22"):
            operation()
    client.restore_trash(tree.id)
    assert client.lookup(deepest_path).type == "directory"


def test_grants_apply_and_events_name_the_credential(cluster, client, directory, tmp_path):
    path = f"{directory}/team/tree"
    create_tree(cluster, path)
    client.mkdir(f"{directory}/other")
    owner = ridgeway.Client(cluster.issue_config(tmp_path, "owner", "--write", f"{directory}/team"))
    reader = ridgeway.Client(cluster.issue_config(tmp_path, "reader", "--read", f"{directory}/team",
                                                  "--write", f"{directory}/other"))
    other = ridgeway.Client(cluster.issue_config(tmp_path, "other",
                                                 "--write", f"{directory}/other"))
    owner.remove_tree(path)
    tree, = owner.list_trash()
    assert (tree.path, tree.removed_by) == (path, "owner")
    assert reader.list_trash() == [tree] and other.list_trash() == []
    assert reader.get_disk_usage(tree.trash_path).file_count == 30
    for operation in (lambda: other.lookup(tree.trash_path), lambda: other.purge_trash(tree.id),
                      lambda: list(other.walk("/".join(tree.trash_path.split("/")[:3]))),
                      lambda: reader.purge_trash(tree.id),
                      lambda: reader.restore_trash(tree.id, f"{directory}/other/tree"),
                      lambda: owner.restore_trash(tree.id, f"{directory}/other/tree")):
        with pytest.raises(PermissionError):
            operation()
    owner.restore_trash(tree.id)
    owner.remove_tree(path)
    client.purge_trash(find_tree(client, path).id)

    operator_config = cluster.issue_config(tmp_path, "operator", "--role", "admin")
    for state in ("off", "on"):
        run_program("ridgeway", "--config", operator_config, "admin", "balancer", state)

    def get_events():
        return sorted((event["kind"], event["credential"])
                      for event in cluster.run_json("admin", "events")
                      if path in event["description"] and event["credential"]
                      or event["kind"] == "balancer")

    expected = sorted([("split", "admin"), ("tree_restored", "owner"), ("tree_purged", "admin")]
                      + 2 * [("tree_removed", "owner"), ("balancer", "operator")])
    wait_until(lambda: get_events() == expected, "the events are recorded", timeout_s=20)


def test_files_of_a_dead_server_are_found_and_updated_in_the_trash(cluster, client, directory):
    path = f"{directory}/tree"
    create_tree(cluster, path, server=901)
    client.remove_tree(path)
    assert not cluster.run_json("find", directory)
    paths = cluster.run("find", directory, "--server", 901).stdout.splitlines()
    assert sorted(paths) == sorted(cluster.run("find", "--server", 901).stdout.splitlines())
    for index, trash_path in enumerate(paths):
        client.update(trash_path, locations=[(902, index)])
    client.restore_trash(find_tree(client, path).id)
    assert len(list(client.walk(path, server=902))) == 30


def test_new_cluster_gets_the_trash_of_a_backup(create_cluster, tmp_path):
    source = create_cluster()
    entries = create_tree(source, "/data/removed")
    source.run("rm", "-r", "/data/removed")
    source.run("create", "/data/removed")
    source.run("garbage", "enable", "--delay", 3600)
    summary = source.run_json("backup", tmp_path / "backup")
    assert (summary["entry_count"], summary["trash_file_count"]) == (2, 30)

    target = create_cluster(node_count=1)
    target.run("restore", tmp_path / "backup")
    target.run("restore", tmp_path / "backup", "--merge")
    assert target.export_entries() == source.export_entries()
    assert "3600 s" in target.run("garbage", "status").stdout
    (original,), (tree,) = list_trash(source), list_trash(target)
    assert all(tree[key] == original[key] for key in ("path", "removed_at_ns", "removed_by"))
    target.run("rm", "/data/removed")
    target.run("trash", "restore", tree["id"])
    assert target.export_entries("/data/removed") == entries

    target.run("rm", "-r", "--permanent", "/data")
    message = target.run("restore", tmp_path / "backup", "--path", "/data/removed/sub", "--to",
                         "/copy", expected_status=1).stderr
    assert original["trash_path"] in message
    target.run("restore", tmp_path / "backup", "--path", original["trash_path"], "--to", "/copy")
    assert len(target.export_entries("/copy")) == len(entries)


def test_restore_of_one_path(cluster, client, directory, tmp_path):
    path = f"{directory}/a/tree"
    entries = create_tree(cluster, path)
    client.create(f"{path}-sibling")
    cluster.run("backup", tmp_path / "backup")
    restore = ["restore", tmp_path / "backup", "--path"]
    assert "--merge" in cluster.run(*restore, path, expected_status=1).stderr
    client.remove_tree(f"{directory}/a", permanent=True)

    assert cluster.run_json(*restore, path)["file_count"] == 30
    assert cluster.export_entries(path) == entries
    assert [entry.name for entry in client.list(f"{directory}/a")] == ["tree"]
    cluster.run(*restore, f"{path}/sub/5", "--to", f"{directory}/file")
    assert client.lookup(f"{directory}/file").locations == [(7, 5)]
    client.delete(f"{path}/sub/6")
    cluster.run(*restore, path, "--merge")
    assert cluster.export_entries(path) == entries
    assert "has no entry" in cluster.run(*restore, "/missing", expected_status=1).stderr
    cluster.run(*restore, "", expected_status=1)
    cluster.run("restore", tmp_path / "backup", "--to", "/x", expected_status=2)
    events = wait_until(lambda: cluster.run_json("admin", "events", "--kind", "backup_restored"),
                        "the event is recorded")
    assert events[0]["credential"] == "admin" and path in events[0]["description"]


def test_restore_gives_no_location_a_second_owner(create_cluster, tmp_path):
    cluster = create_cluster()
    client = ridgeway.Client(cluster.config_path)
    cluster.run("garbage", "enable", "--delay", 3600)
    entries = create_tree(cluster, "/tree")
    client.create("/file", locations=[(8, 1)])
    cluster.run("backup", tmp_path / "backup")
    restore = ["restore", tmp_path / "backup", "--path", "/tree"]
    assert 'belongs to "/tree/sub/' in cluster.run(*restore, "--to", "/copy",
                                                   expected_status=1).stderr
    client.remove_tree("/tree")
    assert "in the trash" in cluster.run(*restore, expected_status=1).stderr

    cluster.run("trash", "purge")
    client.delete("/file")
    cluster.run(*restore)
    cluster.run(*restore, "--merge")
    assert cluster.export_entries("/tree") == entries
    cluster.run("garbage", "disable")
    cluster.run(*restore, "--to", "/copy", expected_status=1)
    cluster.run("garbage", "enable", "--delay", 0)
    assert wait_until(lambda: client.read_garbage().locations, "a delivery") == [(8, 1)]
    assert "--accept-freed-data" in cluster.run("restore", tmp_path / "backup", "--path", "/file",
                                                expected_status=1).stderr
