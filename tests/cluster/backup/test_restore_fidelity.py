"""A backup that verifies is restored, and no entry that differs from it counts as restored."""

import asyncio
import errno
import signal

import pytest
import ridgeway

from expected_failure import convert_setup_assertions
from test_garbage import create_files
from test_restore_safety import signal_after_first_file

SEAL_LIMIT = 3072  # Of one shard. Concurrent seals can exceed it a little.


@pytest.mark.parametrize("balancer", ["on", "off"])
def test_restore_spreads_more_seals_than_one_shard_takes(create_cluster, tmp_path, balancer):
    source, target = create_cluster(), create_cluster()
    source.run("admin", "balancer", "off")
    source.run("mkdir", "/versions")
    source.run("admin", "split", "/versions", "--fragments", 3)
    paths = [f"/versions/{number}" for number in range(SEAL_LIMIT + 400)]

    async def seal_directories():
        async with ridgeway.AsyncClient(source.config_path, timeout=120) as client:
            async def seal_share(index):
                for path in paths[index::32]:
                    await client.mkdir(path)
                    await client.seal_tree(path)
            await asyncio.gather(*map(seal_share, range(32)))

    asyncio.run(seal_directories())
    source.run("backup", tmp_path / "backup")
    source.kill_all_nodes()
    target.run("admin", "balancer", balancer)
    target.run("restore", tmp_path / "backup", "--timeout", 120)
    listing = target.run_json("ls", "/versions")
    assert sorted(entry["path"] for entry in listing if "seal_id" in entry) == sorted(paths)


@pytest.mark.parametrize("chain_count", [1, 10])  # Above kMaxPathBytes, up to 28 KB.
def test_restore_seals_and_marks_below_a_long_path(create_cluster, tmp_path, chain_count):
    cluster = create_cluster()
    client = ridgeway.Client(cluster.config_path, timeout=60)
    chain = ("/" + "c" * 255) * 10
    client.mkdir(f"/inner{chain}/sealed", parents=True)
    client.create(f"/inner{chain}/sealed/file", locations=[(7, 1)])
    client.seal_tree(f"/inner{chain}/sealed")
    for _ in range(chain_count):
        client.mkdir(f"/outer{chain}", parents=True)
        client.rename("/inner", f"/outer{chain}/inner")
        client.rename("/outer", "/inner")
    cluster.run("backup", tmp_path / "backup")
    client.create("/shared", locations=[(7, 1)], shared=True)
    cluster.run("restore", tmp_path / "backup", "--path", "/inner", "--to", "/copy")
    sealed, file = cluster.run_json("find", "/copy")[-2:]
    assert "seal_id" in sealed and file["is_shared"]
    cluster.run("admin", "check")


@pytest.mark.parametrize("name", ["data", "empty", "directory"])
@pytest.mark.parametrize("change", [{"mode": 0o777}, {"uid": 5}, {"user_attributes": {"a": b"2"}}])
def test_merge_reports_an_entry_with_other_attributes(cluster, directory, tmp_path, name, change):
    client = ridgeway.Client(cluster.config_path, timeout=60)
    attributes = {"mode": 0o700, "user_attributes": {"a": b"1"}}
    entry = client.mkdir(f"{directory}/directory", **attributes)
    client.create(f"{directory}/data", 1, [(7, entry.id)], **attributes)
    client.create(f"{directory}/empty", **attributes)
    cluster.run("backup", tmp_path / "backup")
    restore = ["restore", tmp_path / "backup", "--path", directory, "--merge"]
    client.update(f"{directory}/data", shared=True)  # As a later clone would.
    cluster.run(*restore)
    client.update(f"{directory}/{name}", **change)
    errors = cluster.run(*restore, expected_status=1).stderr
    assert f'"{directory}/{name}" already exists with other attributes' in errors


def test_prepared_destination_keeps_its_attributes(create_cluster, tmp_path):
    cluster = create_cluster(node_count=1)
    client = ridgeway.Client(cluster.config_path, timeout=60)
    client.mkdir("/source", mode=0o700)
    client.create("/source/file")
    cluster.run("backup", tmp_path / "backup")
    client.mkdir("/restored", mode=0o750)
    result = cluster.run("restore", tmp_path / "backup", "--path", "/source", "--to", "/restored")
    assert '"/restored" keeps its own attributes' in result.stderr
    assert client.lookup("/restored").mode == 0o750
    assert [entry.name for entry in client.list("/restored")] == ["file"]


def test_resume_after_a_killed_restore_marks_its_copies(create_cluster, tmp_path):
    cluster = create_cluster(node_count=1)
    client = ridgeway.Client(cluster.config_path, timeout=60)
    create_files(client, "/source", range(50_000))
    cluster.run("backup", tmp_path / "backup")
    client.seal_tree("/source")
    client.clone_tree("/source", "/clone")
    restore = ["restore", tmp_path / "backup", "--path", "/source", "--to", "/team/data",
               "--threads=1"]
    assert signal_after_first_file(cluster, client, restore, signal.SIGKILL).wait() < 0
    (reason,) = cluster.run_json("garbage", "status")["suspensions"]
    cluster.run("garbage", "resume", reason, "--timeout", 60)
    assert {entry.is_shared for entry in client.list("/team/data")} == {True}


def test_merge_seals_only_the_trees_without_further_entries(create_cluster, tmp_path):
    cluster = create_cluster(node_count=1)
    with ridgeway.Client(cluster.config_path, timeout=60) as client:
        client.mkdir("/sealed/directory", parents=True)
        client.create("/sealed/directory/file")
        client.seal_tree("/sealed")
        cluster.run("backup", tmp_path / "backup")
        for path in ["/extended/other", "/partial/directory"]:
            client.mkdir(path, parents=True)
        arguments = ["restore", tmp_path / "backup", "--merge", "--path", "/sealed", "--to"]
        assert "is not sealed" in cluster.run(*arguments, "/extended").stderr
        assert "is not sealed" not in cluster.run(*arguments, "/partial").stderr
        client.create("/extended/new")
        with pytest.raises(OSError) as error:
            client.create("/partial/new")
        assert error.value.errno == errno.EROFS


@pytest.mark.parametrize("finish_options", [
    pytest.param(["--merge"], id="merge"),
    pytest.param([], id="no_merge", marks=pytest.mark.xfail(
        strict=True, raises=AssertionError, reason="finish does not know the options of prepare"))])
def test_merge_in_steps_seals_only_the_trees_without_further_entries(create_cluster, tmp_path,
                                                                     finish_options):
    with convert_setup_assertions():
        source, restored = create_cluster(node_count=1), create_cluster(node_count=1)
        with ridgeway.Client(source.config_path, timeout=60) as client:
            for directory, object_id in [("/extended", 1), ("/equal", 2)]:
                create_files(client, directory, [object_id])
                client.seal_tree(directory)
        source.run("backup", tmp_path / "backup", "--parts")
        restored.run("mkdir", "/extended")
        restored.run("create", "/extended/other")
        for step in ["prepare", "0/2", "1/2"]:
            restored.run("restore", tmp_path / "backup", "--step", step, "--merge")
        result = restored.run("restore", tmp_path / "backup", "--step", "finish", *finish_options)
    with ridgeway.Client(restored.config_path, timeout=60) as client:
        assert client.get_seal("/equal")
        assert not client.get_seal("/extended")
    assert "is not sealed" in result.stderr


def test_merge_restores_the_trash_although_a_file_blocks_a_sealed_tree(create_cluster, tmp_path):
    source, restored = create_cluster(node_count=1), create_cluster(node_count=1)
    with ridgeway.Client(source.config_path, timeout=60) as client:
        for directory, object_id in [("/sealed", 1), ("/removed", 2)]:
            create_files(client, directory, [object_id])
        client.seal_tree("/sealed")
        client.remove_tree("/removed")
    source.run("backup", tmp_path / "backup")
    restored.run("create", "/sealed")
    restored.run("restore", tmp_path / "backup", "--merge", "--keep-going", expected_status=1)
    with ridgeway.Client(restored.config_path, timeout=60) as client:
        assert [tree.path for tree in client.list_trash()] == ["/removed"]
