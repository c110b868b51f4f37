"""A version identifies one state of one file, so `if_version` alone guards an update."""

import json

import pytest
import ridgeway


@pytest.fixture
def client(cluster):
    with ridgeway.Client(cluster.config_path) as opened_client:
        yield opened_client


def migrate_to_other_shard(cluster, path):
    cluster.run("admin", "migrate", path, "--to", cluster.run_json("route", path)["shard"] % 3 + 1)


def recreate_file(client, published, staged):
    client.delete(f"{published}/file")
    client.create(f"{published}/file")


def replace_file(client, published, staged):
    client.rename(f"{staged}/file", f"{published}/file", replace=True)


def replace_directory(client, published, staged):
    client.remove_tree(published)
    client.rename(staged, published)


@pytest.mark.parametrize("is_across_shards", [False, True])
@pytest.mark.parametrize("replace", [recreate_file, replace_file, replace_directory])
def test_version_does_not_match_a_successor(cluster, client, directory, replace, is_across_shards):
    published, staged = f"{directory}/published", f"{directory}/staged"
    for path in (published, staged):
        client.mkdir(path)
        client.create(f"{path}/file")
    if is_across_shards:
        migrate_to_other_shard(cluster, staged)
    predecessor = client.lookup(f"{published}/file")
    replace(client, published, staged)
    successor = client.lookup(f"{published}/file")
    with pytest.raises(ridgeway.VersionMismatchError):
        client.update(f"{published}/file", size=1, if_version=predecessor.version)
    client.update(f"{published}/file", size=1, if_version=successor.version)


def test_every_reply_has_the_same_version(cluster, client, directory):
    remote = f"{directory}/remote"
    directory_version = client.mkdir(remote).version
    moved, replaced, kept = (client.create(path).version
                             for path in (f"{directory}/moved", f"{remote}/file", f"{remote}/kept"))
    assert client.mkdir(remote, exist_ok=True).version == directory_version
    migrate_to_other_shard(cluster, remote)
    assert client.mkdir(remote, exist_ok=True).version == directory_version
    assert client.lookup(remote).version == directory_version

    assert client.rename(f"{directory}/moved", f"{remote}/file", replace=True).version == replaced
    assert {entry.version for entry in client.list(remote)} == {moved, kept}
    assert {entry.version for _, entry in client.walk(directory)} == {
        directory_version, moved, kept}
    assert client.rename(f"{remote}/file", f"{remote}/kept", replace=True).version == kept
    assert client.update(f"{remote}/kept", size=1, if_version=moved).version == moved + 1
    assert f"version:   {moved + 1}\n" in cluster.run("lookup", f"{remote}/kept").stdout
    assert client.delete(f"{remote}/kept").version == moved + 1


def test_repair_of_a_storage_server_skips_a_replaced_file(cluster, client, directory):
    for name in ("unchanged", "replaced"):
        client.create(f"{directory}/{name}", locations=[(17, 1)])
    # Rounds each number to a double, as jq and JavaScript do.
    found = json.loads(cluster.run("find", directory, "--server", 17, "--json").stdout,
                       parse_int=lambda text: int(float(text)))
    client.create(f"{directory}/new", locations=[(5, 2)])
    client.rename(f"{directory}/new", f"{directory}/replaced", replace=True)
    for entry in found:
        cluster.run("update", entry["path"], "--location", "18:1", "--if-version", entry["version"],
                    expected_status=None)
    assert {entry.name: entry.locations for entry in client.list(directory)} == {
        "unchanged": [(18, 1)], "replaced": [(5, 2)]}
