"""Sealed trees."""

import errno

import pytest
import ridgeway

from disaster import Disaster
from local_cluster import wait_until


@pytest.fixture
def client(cluster):
    with ridgeway.Client(cluster.config_path) as opened_client:
        yield opened_client


def assert_read_only(function, *arguments, **options):
    with pytest.raises(OSError) as caught:
        function(*arguments, **options)
    assert caught.value.errno == errno.EROFS


def create_tree(client, root):
    for name in ("a/empty", "b"):
        client.mkdir(f"{root}/{name}", parents=True)
    client.create_many((f"{root}/{name}/{index}", 1, [(1, index)])
                       for name in (".", "a", "b") for index in range(5))


def assert_tree_is_immutable(client, root, outside):
    entries = dict(client.walk(root))
    client.create(f"{outside}/file", replace=True)
    client.mkdir(f"{outside}/empty", exist_ok=True)
    for path in (root, f"{root}/a", f"{root}/b"):
        assert_read_only(client.create, f"{path}/new")
        assert_read_only(client.mkdir, f"{path}/new")
        assert_read_only(client.update, path, mode=0o700)
        assert_read_only(client.remove_tree, path)
        assert_read_only(client.remove_tree, path, permanent=True)
        for name in (f"{path}/{index}" for index in range(5)):
            assert_read_only(client.create, name, replace=True)
            assert_read_only(client.update, name, size=2, locations=[])
            assert_read_only(client.delete, name)
            assert_read_only(client.rename, name, f"{outside}/taken")
            assert_read_only(client.rename, f"{outside}/file", name, replace=True)
        assert_read_only(client.rename, f"{outside}/empty", f"{path}/new")
        assert_read_only(client.rename, f"{outside}/empty", path, replace=True)
        client.mkdir(path, parents=True, exist_ok=True)
    assert_read_only(client.rmdir, f"{root}/a/empty")
    assert_read_only(client.rename, f"{root}/a", f"{outside}/taken")
    assert dict(client.walk(root)) == entries


@pytest.mark.parametrize("is_spread_first", [False, True])
def test_sealed_tree_stays_immutable_wherever_it_is(cluster, client, directory, is_spread_first):
    root = f"{directory}/parent/v1"
    create_tree(client, root)
    commands = [("migrate", f"{root}/a", "--to", 2), ("split", f"{root}/b", "--fragments", 3),
                ("split", root, "--fragments", 2)]
    for command in commands * is_spread_first:
        cluster.run("admin", *command)
    assert client.get_seal(root) is None
    seal_id = client.seal_tree(root)
    assert_tree_is_immutable(client, root, directory)
    for command in [*commands, ("merge", f"{root}/b"),
                    ("migrate", f"{directory}/parent", "--to", 3)]:
        cluster.run("admin", *command)
    assert "sealed" in cluster.run("admin", "merge", root, expected_status=1).stderr

    client.rename(root, f"{directory}/parent/v2")
    client.rename(f"{directory}/parent", f"{directory}/renamed")
    root = f"{directory}/renamed/v2"
    assert_tree_is_immutable(client, root, directory)
    for permanent in (False, True):
        assert_read_only(client.remove_tree, f"{directory}/renamed", permanent=permanent)
    assert {client.get_seal(path) for path in (root, f"{root}/a", f"{root}/b/3")} == {seal_id}
    assert client.seal_tree(root) == seal_id and client.get_seal(directory) is None
    cluster.run("admin", "check", "--skip-locations")

    client.unseal_tree(root)
    client.unseal_tree(root)
    assert all(isinstance(result, ridgeway.Entry) for result in client.delete_many(
        f"{root}/{name}/{index}" for name in (".", "a", "b") for index in range(5)))
    assert client.seal_tree(root) != seal_id


def test_seals_do_not_nest(client, directory):
    root = f"{directory}/v1"
    create_tree(client, root)
    client.seal_tree(root)
    for function, path in [(client.seal_tree, directory), (client.seal_tree, f"{root}/a"),
                           (client.unseal_tree, f"{root}/a")]:
        assert_read_only(function, path)
    assert client.get_seal(directory) is None
    client.create(f"{directory}/file")
    for path, error_type in [(f"{directory}/file", NotADirectoryError), ("/", OSError),
                             (f"{directory}/missing", FileNotFoundError)]:
        with pytest.raises(error_type):
            client.seal_tree(path)


def test_seal_needs_a_grant_for_the_parent(cluster, client, directory, tmp_path):
    root = f"{directory}/v1"
    create_tree(client, root)
    owner = ridgeway.Client(cluster.issue_config(tmp_path, "owner", "--write", directory))
    member = ridgeway.Client(cluster.issue_config(tmp_path, "member", "--write", root))
    seal_id = owner.seal_tree(root)
    assert member.get_seal(root) == seal_id
    with pytest.raises(PermissionError, match="parent"):
        member.unseal_tree(root)
    wait_until(lambda: root in cluster.run("admin", "events", "--kind", "tree_sealed").stdout,
               "the event of the seal")

    # Only an administrator may replace a storage server.
    assert_read_only(owner.update, f"{root}/0", locations=[(2, 9)])
    entry = client.lookup(f"{root}/0")
    assert_read_only(client.update, f"{root}/0", locations=[(2, 9)])
    assert_read_only(client.update, f"{root}/0", locations=[], if_version=entry.version)
    moved = client.update(f"{root}/0", locations=[(2, 9)], if_version=entry.version)
    assert (moved.locations, moved.mtime_ns) == ([(2, 9)], entry.mtime_ns)


@pytest.mark.parametrize("fragment_count", [1, 3])
def test_grant_for_a_sealed_tree_does_not_free_its_path(cluster, client, directory, tmp_path,
                                                        fragment_count):
    root, scratch = f"{directory}/v1", f"{directory}/scratch"
    create_tree(client, root)
    for path in (f"{scratch}/empty", f"{scratch}/removed"):
        client.mkdir(path, parents=True)
    if fragment_count > 1:
        cluster.run("admin", "split", root, "--fragments", fragment_count)
    member = ridgeway.Client(
        cluster.issue_config(tmp_path, "member", "--write", root, "--write", scratch))
    member.remove_tree(f"{scratch}/removed")
    (trashed_tree,) = member.list_trash()
    member.seal_tree(f"{scratch}/empty")
    seal_id = client.seal_tree(root)
    entries = cluster.export_entries(root)

    with pytest.raises(PermissionError):
        member.rename(root, f"{scratch}/v1")
    with pytest.raises((PermissionError, FileExistsError)):
        member.clone_tree(f"{scratch}/empty", root)
    assert_read_only(member.rename, f"{scratch}/empty", root, replace=True)
    assert_read_only(member.remove_tree, root)
    assert_read_only(member.remove_tree, root, permanent=True)
    with pytest.raises(FileExistsError):
        member.restore_trash(trashed_tree.id, root)
    assert client.get_seal(root) == seal_id and cluster.export_entries(root) == entries

    owner = ridgeway.Client(cluster.issue_config(tmp_path, "owner", "--write", directory))
    owner.rename(root, f"{directory}/v2")
    client.unseal_tree(f"{directory}/v2")
    client.rename(f"{directory}/v2", root)
    member.rename(root, f"{scratch}/v1")


def test_recovery_unseals_only_a_tree_that_may_have_changed(create_cluster):
    disaster = Disaster(create_cluster(node_count=5))
    client, cluster = disaster.client, disaster.cluster
    for path in ("/intact/part", "/updated"):
        client.mkdir(path, parents=True)
        cluster.run("admin", "migrate", path, "--to", disaster.lost_shard)
    seal_id = client.seal_tree("/intact")
    disaster.stop_survivor()
    client.create("/lost/late")
    client.seal_tree("/lost")
    updated_entry = client.update("/updated", mode=0o700)
    disaster.lose_majority()
    report = cluster.run_json("admin", "recover-shard", *disaster.get_groups_without_majority(),
                              "--accept-data-loss")
    assert [item["path"] for item in report["findings"] if item["kind"] == "unsealed"] == ["/lost"]
    assert [None, None, seal_id] == [
        client.get_seal(path) for path in ("/lost", "/lost/plain/delegated", "/intact/part")]
    assert client.lookup("/updated") == updated_entry
    cluster.run("admin", "check", "--skip-locations")
