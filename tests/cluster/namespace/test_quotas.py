"""Quotas from Python and the command line, and through a restart, a backup and a restore."""

import asyncio
import errno
import json
from concurrent.futures import ThreadPoolExecutor

import pytest
import ridgeway

from local_cluster import wait_until


@pytest.fixture
def client(cluster):
    with ridgeway.Client(cluster.config_path) as open_client:
        yield open_client


def assert_quota_exceeded(operation, *arguments, **options):
    with pytest.raises(OSError, match="quota") as raised:
        operation(*arguments, **options)
    assert raised.value.errno == errno.EDQUOT


def list_limits(cluster):
    quotas = map(json.loads, cluster.run("quota", "ls", "--json").stdout.splitlines())
    return {quota["path"]: (quota["entry_limit"], quota["byte_limit"]) for quota in quotas}


def test_commands(cluster, directory):
    assert "has no quota" in cluster.run("quota", "get", directory).stdout
    cluster.run("quota", "clear", directory)
    cluster.run("create", f"{directory}/f", "--size", 5)
    cluster.run("quota", "set", directory, "--bytes", 100)
    cluster.run("quota", "set", directory, "--entries", 1)
    assert cluster.run_json("quota", "get", directory) == {
        "path": directory, "entry_limit": 1, "byte_limit": 100, "entry_count": 1, "size_bytes": 5,
        "is_exact": True}
    assert list_limits(cluster)[directory] == (1, 100)
    assert "quota_exceeded" in cluster.run("mkdir", f"{directory}/d", expected_status=1).stderr
    assert "quota" in cluster.run("admin", "merge", directory, expected_status=1).stderr
    cluster.run("quota", "clear", directory)
    cluster.run("mkdir", f"{directory}/d")
    assert directory not in list_limits(cluster)

    cluster.run("quota", "set", directory, expected_status=2)
    cluster.run("quota", "set", directory, "--entries", -1, expected_status=2)
    for name, error in (("f", "not_directory"), ("missing", "not_found"), ("..", "invalid")):
        assert error in cluster.run("quota", "set", f"{directory}/{name}", "--entries", 1,
                                    expected_status=1).stderr


def test_quota_stops_a_loop_of_creates_in_a_fragmented_directory(cluster, client, directory):
    cluster.run("admin", "split", directory, "--fragments", 3)
    assert client.set_quota(directory, entries=500) == ridgeway.Quota(500, None, 0, 0, True)
    results = []

    def create_batch():
        results.extend(client.create_many(
            (f"{directory}/{len(results) + index}", 2) for index in range(100)))
        return all(isinstance(result, OSError) for result in results[-100:])

    wait_until(create_batch, "the refusal of a whole batch")
    errors = [result.errno for result in results if isinstance(result, OSError)]
    assert set(errors) == {errno.EDQUOT}
    assert not any(isinstance(result, OSError) for result in results[:500])
    file_count = len(results) - len(errors)
    assert client.get_quota(directory) == (500, None, file_count, 2 * file_count, True)
    client.rename(f"{directory}/0", f"{directory}/renamed")
    client.update(f"{directory}/renamed", size=7)
    client.delete_many([f"{directory}/{entry.name}" for entry in client.list(directory)])
    assert client.get_quota(directory).entry_count == 0
    client.create(f"{directory}/0")
    cluster.run("admin", "check")


def test_asyncio_client(cluster, client, directory):
    async def use_quota():
        async with ridgeway.AsyncClient(cluster.config_path) as async_client:
            await async_client.set_quota(directory, bytes=2**64 - 1)
            for name in "ab":
                await async_client.create(f"{directory}/{name}", size=2**64 - 2)
            assert (await async_client.get_quota(directory)).size_bytes == 2**65 - 4
            assert_quota_exceeded(client.create, f"{directory}/c")
            await async_client.clear_quota(directory)
            assert await async_client.get_quota(directory) is None

    asyncio.run(use_quota())


def test_a_team_reads_its_quota_but_cannot_change_it(cluster, client, directory, tmp_path):
    client.set_quota(directory, entries=0)
    with ridgeway.Client(cluster.issue_config(tmp_path, "team", "--write", directory)) as team:
        assert team.get_quota(directory).entry_limit == 0
        assert_quota_exceeded(team.create, f"{directory}/f")
        for operation in (lambda: team.set_quota(directory, entries=9),
                          lambda: team.clear_quota(directory), lambda: team.get_quota("/")):
            with pytest.raises(PermissionError):
                operation()


def test_a_team_cannot_replace_its_directory_with_one_without_a_quota(cluster, client, directory,
                                                                      tmp_path):
    limited, scratch = f"{directory}/limited", f"{directory}/scratch"
    for path in (f"{limited}/nested", f"{scratch}/empty"):
        client.mkdir(path, parents=True)
    for path in (limited, f"{limited}/nested"):
        client.set_quota(path, entries=5)
    config = cluster.issue_config(tmp_path, "team", "--write", limited, "--write", scratch)
    with ridgeway.Client(config) as team:
        team.remove_tree(f"{limited}/nested")
        for operation in (lambda: team.remove_tree(limited), lambda: team.rmdir(limited),
                          lambda: team.remove_tree(limited, permanent=True),
                          lambda: team.rename(limited, f"{scratch}/moved"),
                          lambda: team.rename(f"{scratch}/empty", limited, replace=True)):
            with pytest.raises(PermissionError):
                operation()
        assert team.get_quota(limited).entry_limit == 5
        client.clear_quota(limited)
        team.remove_tree(limited)


def test_quotas_survive_a_restart_and_a_restore(create_cluster, tmp_path):
    source, destination = create_cluster(), create_cluster(node_count=1)
    with ridgeway.Client(source.config_path) as client:
        for path in ("/team/user", "/removed"):
            client.mkdir(path, parents=True)
        source.run("admin", "split", "/team/user", "--fragments", 3)
        client.create_many((f"/team/user/{index}", 1) for index in range(30))
        client.set_quota("/team", entries=10)
        client.set_quota("/team/user", bytes=1000)
        client.set_quota("/removed", entries=0)
        client.remove_tree("/removed")
    expected_limits = {"/team": (10, None), "/team/user": (None, 1000)}
    source.stop()
    source.start()
    source.run("backup", tmp_path / "backup")
    destination.run("restore", tmp_path / "backup")
    for cluster in (source, destination):
        assert list_limits(cluster) == expected_limits
        with ridgeway.Client(cluster.config_path) as client:
            assert_quota_exceeded(client.create, "/team/user/new")
            assert client.get_quota("/team").entry_count == 31
            client.restore_trash(client.list_trash()[0].id)
            assert_quota_exceeded(client.create, "/removed/new")

    destination.run("restore", tmp_path / "backup", "--path", "/team/user", "--to", "/copy")
    assert list_limits(destination)["/copy"] == (None, 1000)


def test_listing_does_not_call_the_last_poll_exact(cluster, directory):
    client = ridgeway.Client(cluster.config_path)
    cluster.run("admin", "split", directory, "--fragments", 2)
    client.set_quota(directory, entries=100)
    for entry_count in range(1, 6):
        client.create(f"{directory}/{entry_count}")
        quotas = map(json.loads, cluster.run("quota", "ls", "--json").stdout.splitlines())
        quota, = (item for item in quotas if item["path"] == directory)
        assert not quota["is_exact"] or quota["entry_count"] == entry_count


def test_listing_has_the_quotas_of_migrating_directories(create_cluster):
    cluster = create_cluster()
    paths = [f"/{index}" for index in range(4)]
    for path in paths:
        cluster.run("mkdir", path)
        cluster.run("quota", "set", path, "--entries", 10, "--timeout", 60)

    def migrate_repeatedly(path):
        for index in range(100):
            cluster.run("admin", "migrate", path, "--to", 3 - index % 3, "--timeout", 60)

    with ThreadPoolExecutor() as executor:
        migrations = [executor.submit(migrate_repeatedly, path) for path in paths]
        while not all(migration.done() for migration in migrations):
            assert list(list_limits(cluster)) == paths
    for migration in migrations:
        migration.result()
