"""A restore needs memory for the live entries, and keeps as much of the trash as fits."""

import pytest
import ridgeway

from local_cluster import wait_until
from test_cluster_identity import can_look_up, run_command, start_other_cluster

__all__ = ["start_other_cluster"]  # A fixture.

LOCATIONS = [(server, 2**64 // (server + 2)) for server in range(100)]
TRASHED_FILE_COUNT = 160_000  # Their object ids alone take 122 MiB.


@pytest.mark.parametrize("tree_count", [1, 20])
def test_trash_that_does_not_fit_displaces_no_live_entry(create_cluster, start_other_cluster,
                                                         tmp_path, tree_count):
    source = create_cluster(node_count=1)
    with ridgeway.Client(source.config_path, timeout=60) as client:
        for tree_index in range(tree_count):
            client.mkdir(f"/step-{tree_index}")
            client.create_many([(f"/step-{tree_index}/{index}", 0, LOCATIONS)
                                for index in range(TRASHED_FILE_COUNT // tree_count)])
            client.set_quota(f"/step-{tree_index}", entries=10**6)
            client.remove_tree(f"/step-{tree_index}")
        client.mkdir("/live")
        client.create("/live/file")
        client.set_quota("/live", entries=10)
    running_client = ridgeway.Client(source.config_path, timeout=3)
    wait_until(lambda: can_look_up(running_client, "/"), "the client has reached its cluster")
    source.run("backup", tmp_path / "backup", "--timeout", 60)
    source.kill_all_nodes()

    config_path = start_other_cluster(source, source.base_port, "memory_limit_mib = 128")
    restore = ["restore", tmp_path / "backup", "--timeout", 60]
    result = run_command(config_path, *restore, expected_status=int(tree_count == 1))
    client = ridgeway.Client(config_path, timeout=60)
    assert client.lookup("/live/file") and client.get_quota("/live")
    if tree_count == 1:
        assert "the backup's trash does not fit" in result.stderr
        assert not any(can_look_up(running_client, "/live/file") for _ in range(4))
        return
    trash_ids = {tree.path: tree.id for tree in client.list_trash()}
    assert "/step-0" not in trash_ids
    run_command(config_path, *restore, "--merge")
    assert {tree.id for tree in client.list_trash()} <= set(trash_ids.values())
    client.restore_trash(trash_ids[f"/step-{tree_count - 1}"], "/newest")
    assert client.get_disk_usage("/newest").file_count == TRASHED_FILE_COUNT // tree_count
    assert client.get_quota("/newest")


def test_merge_adds_older_trees_while_memory_is_plentiful(create_cluster, tmp_path):
    source, target = create_cluster(node_count=1), create_cluster(node_count=1)
    client = ridgeway.Client(source.config_path, timeout=60)
    for path in ("/older", "/newer"):
        client.mkdir(path)
        client.remove_tree(path)
    source.run("backup", tmp_path / "both")
    client.purge_trash(next(tree.id for tree in client.list_trash() if tree.path == "/older"))
    source.run("backup", tmp_path / "newer")
    for name in ("newer", "both"):
        target.run("restore", tmp_path / name, "--merge")
    assert len(ridgeway.Client(target.config_path, timeout=60).list_trash()) == 2


def test_quota_of_the_root_does_not_count_the_restored_trash(create_cluster, tmp_path):
    source, target = create_cluster(node_count=1), create_cluster(node_count=1)
    with ridgeway.Client(source.config_path, timeout=60) as client:
        for path in ("/removed", "/live"):
            client.mkdir(path)
            client.create_many([(f"{path}/{index}", 0, []) for index in range(60)])
        client.remove_tree("/removed")
        client.set_quota("/", entries=100)
    source.run("backup", tmp_path / "backup")
    target.run("restore", tmp_path / "backup")
    with ridgeway.Client(target.config_path, timeout=60) as client:
        assert [tree.path for tree in client.list_trash()] == ["/removed"]
        assert client.get_quota("/")
        client.create("/live/next")


@pytest.mark.parametrize("removes_again", [False, True])
def test_merge_skips_a_tree_that_a_user_has_restored(create_cluster, tmp_path, removes_again):
    source, target = create_cluster(node_count=1), create_cluster(node_count=1)
    with ridgeway.Client(source.config_path, timeout=60) as client:
        for index, path in enumerate(["/data", "/other"]):
            client.mkdir(path)
            client.create(f"{path}/file", locations=[(17, index)])
            client.remove_tree(path)
    source.run("backup", tmp_path / "backup")
    target.run("restore", tmp_path / "backup")
    with ridgeway.Client(target.config_path, timeout=60) as client:
        ids = {tree.path: tree.id for tree in client.list_trash()}
        client.restore_trash(ids["/data"], "/restored")
        client.purge_trash(ids["/other"])
        if removes_again:
            client.remove_tree("/restored")
        result = target.run("restore", tmp_path / "backup", "--merge")
        trashed_paths = sorted(tree.path for tree in client.list_trash())
        assert trashed_paths == ["/other"] + ["/restored"] * removes_again
        assert [entry.name for entry in client.list("/")] == ["restored"] * (not removes_again)
    assert "skipping" in result.stderr and "17:0" in result.stderr


def test_merge_resumes_a_backup_whose_own_files_share_a_location(create_cluster, tmp_path):
    source, target = create_cluster(node_count=1), create_cluster(node_count=1)
    with ridgeway.Client(source.config_path, timeout=60) as client:
        for path in ["/live", "/first", "/second"]:
            client.mkdir(path)
            client.create(f"{path}/file", locations=[(17, 1)])
        client.remove_tree("/first")
        client.remove_tree("/second")
    source.run("backup", tmp_path / "backup")
    target.run("restore", tmp_path / "backup")
    with ridgeway.Client(target.config_path, timeout=60) as client:
        client.purge_trash(next(tree.id for tree in client.list_trash() if tree.path == "/second"))
        target.run("restore", tmp_path / "backup", "--merge")
        assert sorted(tree.path for tree in client.list_trash()) == ["/first", "/second"]


def test_merge_refuses_a_staged_tree_whose_location_is_live(create_cluster, tmp_path):
    source, target = create_cluster(node_count=1), create_cluster(node_count=1)
    with ridgeway.Client(source.config_path, timeout=60) as client:
        client.mkdir("/data")
        client.create("/data/file", locations=[(17, 1)])
        client.remove_tree("/data")
        tree_id = client.list_trash()[0].id
    source.run("backup", tmp_path / "backup")
    staged_path = f"/.ridgeway-restored-trash-{source.get_status()['cluster_id']}/{tree_id}"
    with ridgeway.Client(target.config_path, timeout=60) as client:
        client.mkdir(staged_path, parents=True)  # As an interrupted restore leaves it.
        for path in (f"{staged_path}/file", "/copy"):
            client.create(path, locations=[(17, 1)])
        refusal = target.run("restore", tmp_path / "backup", "--merge", expected_status=1)
        assert f"17:1 of the staged tree {staged_path}" in refusal.stderr
        target.run("rm", "-r", "--permanent", staged_path)
        target.run("restore", tmp_path / "backup", "--merge")
        assert not client.list_trash() and [entry.name for entry in client.list("/")] == ["copy"]
