"""Commands for the whole namespace, after a client has nested directories as deep as it may."""

import errno

import pytest

import ridgeway
from local_cluster import wait_until

CHAIN = ("/" + "c" * 255) * 14


def nest_until_refused(client):
    """Returns the directory that holds the deepest path, and the error of the refused rename."""
    client.mkdir(f"/level-0{CHAIN}", parents=True)
    client.create(f"/level-0{CHAIN}/file", size=7, locations=[(17, 1)])
    with pytest.raises(OSError) as refusal:
        for level in range(20):
            client.mkdir(f"/level-{level + 1}{CHAIN}", parents=True)
            client.rename(f"/level-{level}", f"/level-{level + 1}{CHAIN}/next")
    return f"/level-{level}", refusal.value


def test_commands_reach_the_longest_path(create_cluster, tmp_path):
    source = create_cluster(node_count=1)
    deep_directory, error = nest_until_refused(ridgeway.Client(source.config_path))
    assert error.errno == errno.ENAMETOOLONG and "limit of 32768 bytes" in str(error)
    assert source.run_json("du", "/")["size_bytes"] == 7
    assert len(source.run("find", "/", "--server", 17).stdout) > 28_000
    source.run("admin", "check")
    source.run("backup", tmp_path / "backup")
    (tmp_path / "export").write_text(source.run("export", "/").stdout)

    for command, file_name in (("restore", "backup"), ("import", "export")):
        destination = create_cluster(node_count=1)
        destination.run(command, tmp_path / file_name)
        assert destination.export_entries() == source.export_entries()

    source.run("rm", "-r", deep_directory)
    assert source.run_json("du", "/")["size_bytes"] == 0


def test_import_refuses_a_long_path_without_its_parent(cluster, directory):
    line = f'{{"path": "{directory}{CHAIN * 2}"}}\n'
    result = cluster.run("import", "-", stdin=line.encode(), expected_status=1)
    assert "line 1" in result.stderr and "the limit is 4096" in result.stderr
    assert not cluster.export_entries(directory)


@pytest.fixture
def cluster_with_long_quota_path(create_cluster):
    cluster = create_cluster()
    cluster.run("admin", "balancer", "off")
    with ridgeway.Client(cluster.config_path, timeout=60) as client:
        for path in ("/inner", "/outer"):
            client.mkdir(path + CHAIN, parents=True)
        client.set_quota(f"/inner{CHAIN}", entries=100)
        client.create(f"/inner{CHAIN}/file")
        client.rename("/inner", f"/outer{CHAIN}/inner")
    return cluster


def test_restore_sets_a_quota_with_a_long_path(cluster_with_long_quota_path, create_cluster,
                                               tmp_path):
    cluster_with_long_quota_path.run("backup", tmp_path / "backup")
    destination = create_cluster(node_count=1)
    destination.run("restore", tmp_path / "backup")
    with ridgeway.Client(destination.config_path, timeout=60) as client:
        client.rename(f"/outer{CHAIN}/inner", "/inner")
        assert client.get_quota(f"/inner{CHAIN}") is not None


def test_migration_moves_a_nested_partition_with_a_long_path(cluster_with_long_quota_path):
    cluster = cluster_with_long_quota_path
    for path in ("/a", "/z"):
        cluster.run("mkdir", path)
        cluster.run("admin", "migrate", path, "--to", 2)
    cluster.run("admin", "migrate", "/", "--to", 3)
    wait_until(lambda: [shard["id"] for shard in cluster.get_status()["shards"]
                        if shard["partition_count"]] == [3], "all partitions on shard 3")
    cluster.run("admin", "check")
    assert cluster.run_json("du", "/")["file_count"] == 1
    with ridgeway.Client(cluster.config_path, timeout=60) as client:
        client.rename(f"/outer{CHAIN}/inner", "/inner")
        assert client.lookup(f"/inner{CHAIN}/file") and client.get_quota(f"/inner{CHAIN}")
