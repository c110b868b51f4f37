"""What a restored cluster keeps of the lost one besides entries, and what it must not repeat."""

import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest
import ridgeway

from local_cluster import run_program, wait_until


def rebuild_cluster(cluster):
    """Destroys the data of a 1-node cluster, and starts a new one with the same credentials."""
    cluster.kill_all_nodes()
    node_directory = cluster.get_node_directory(1)
    shutil.rmtree(node_directory / "data")
    run_program("ridgewayd", "--config", node_directory / "node.toml", "--bootstrap")
    cluster.start()


def create_files_on_every_shard(cluster, prefix):
    with ridgeway.Client(cluster.config_path) as client:
        for shard in cluster.get_status()["shards"]:
            directory = f"{prefix}-{shard['id']}"
            client.mkdir(directory)
            cluster.run("admin", "migrate", directory, "--to", shard["id"])
            for index in range(10):
                client.create(f"{directory}/{index}")


def get_ids(cluster):
    return {entry["id"] for entry in cluster.run_json("find", "/")}


def is_refused(config_path):
    return "permission_denied" in run_program("ridgeway", "--config", config_path, "ls", "/",
                                              expected_status=None).stderr


def test_no_id_or_version_of_an_earlier_cluster_returns(create_cluster, tmp_path):
    source = create_cluster(node_count=2)
    create_files_on_every_shard(source, "/first")
    source.run("backup", tmp_path / "first")
    create_files_on_every_shard(source, "/after-backup")
    issued_ids = get_ids(source)
    versions = [source.run_json("lookup", "/first-1/0")["version"]]
    source.kill_all_nodes()

    for name, backup_name in (("second", "first"), ("third", "second"), ("sibling", "first")):
        target = create_cluster(node_count=1)
        target.run("restore", tmp_path / backup_name)
        target.node_count += 1
        target.run("cluster", "add", "--directory", target.directory, "--nodes", 1)
        wait_until(lambda: len(target.get_status()["shards"]) > 1, "a shard is added")
        target.run("backup", tmp_path / name)
        create_files_on_every_shard(target, f"/{name}")

        ids = get_ids(target)
        assert ids.isdisjoint(issued_ids) and max(ids) < 2**53
        issued_ids |= ids
        versions.append(target.run_json("lookup", "/first-1/0")["version"])
        assert target.run_json("admin", "check")["ok"]
        target.kill_all_nodes()
    assert len(set(versions)) == len(versions)


def test_revocations_survive_two_restores(create_cluster, tmp_path):
    cluster = create_cluster(node_count=1)
    revoked, later_revoked, kept = (cluster.issue_config(tmp_path, name, "--read", "/")
                                    for name in ("revoked", "later-revoked", "kept"))
    cluster.run("credentials", "revoke", revoked.with_suffix(".pem"))
    cluster.run("backup", tmp_path / "backup")
    rebuild_cluster(cluster)
    cluster.run("credentials", "revoke", later_revoked.with_suffix(".pem"))
    cluster.run("restore", tmp_path / "backup")
    cluster.run("backup", tmp_path / "backup")
    rebuild_cluster(cluster)
    cluster.run("restore", tmp_path / "backup")
    assert [is_refused(path) for path in (revoked, later_revoked, kept)] == [True, True, False]


@pytest.mark.parametrize("was_retired", [False, True])
def test_initial_ticket_key_is_retired_again(create_cluster, tmp_path, was_retired):
    cluster = create_cluster(node_count=1)
    cluster.run("create", "/file")
    if was_retired:
        cluster.run("credentials", "rotate-ticket-keys", "--retire-previous")
    cluster.run("backup", tmp_path / "backup")
    rebuild_cluster(cluster)
    for _ in range(2):
        cluster.run("restore", tmp_path / "backup", "--merge")
    events = cluster.run("admin", "events").stdout.splitlines()
    assert sum("ticket_key_added" in line and "backup" in line for line in events) == was_retired


def test_restore_spreads_many_quotas_over_the_shards(create_cluster, tmp_path):
    quota_count = 600
    source, target = create_cluster(node_count=1), create_cluster()
    paths = [f"/home/user-{number}/data" for number in range(quota_count)]
    rows = "".join(f"{path}/file\n" for path in paths)
    source.run("import", "-", stdin=f"path\n{rows}".encode())
    client = ridgeway.Client(source.config_path, timeout=60)
    with ThreadPoolExecutor(32) as executor:
        list(executor.map(lambda path: client.set_quota(path, entries=1000), paths))
    source.run("backup", tmp_path / "backup")
    target.run("restore", tmp_path / "backup", "--timeout", 60)
    assert target.run("quota", "ls").stdout.count("/home/") == quota_count
    assert max(shard["partition_count"]
               for shard in target.get_status()["shards"]) < quota_count / 2
