"""create with replace, if_version on delete and rename, update_many and import --update."""

import asyncio
import json

import pytest
import ridgeway


@pytest.fixture
def client(cluster):
    with ridgeway.Client(cluster.config_path) as opened_client:
        yield opened_client


def import_lines(cluster, lines, *arguments, **options):
    text = "".join(json.dumps(line) + "\n" for line in lines)
    return cluster.run("import", "-", "--json", *arguments, stdin=text.encode(), **options)


def test_create_replaces_only_a_file(cluster, client, directory):
    path = f"{directory}/file"
    old_entry = client.create(path, size=1, locations=[(1, 1)], replace=True)
    new_entry = client.create(path, locations=[(2, 2)], replace=True)
    assert client.lookup(path) == new_entry
    assert (new_entry.size, new_entry.locations) == (0, [(2, 2)])
    assert new_entry.id != old_entry.id and new_entry.version != old_entry.version
    for directory_path in (directory, "/", path + "/"):
        with pytest.raises(IsADirectoryError):
            client.create(directory_path, replace=True)
    assert "exists" in cluster.run("create", path, expected_status=1).stderr
    assert cluster.run_json("create", path, "--replace", "--size", 3)["size"] == 3


def test_delete_checks_the_version(cluster, client, directory):
    path = f"{directory}/file"
    stale_version = client.create(path).version
    entry = client.create(path, replace=True)
    with pytest.raises(ridgeway.VersionMismatchError):
        client.delete(path, if_version=stale_version)
    assert "version_mismatch" in cluster.run("rm", path, "--if-version", 0,
                                             expected_status=1).stderr
    assert "is_directory" in cluster.run("rm", "-r", directory, "--if-version", 0,
                                         expected_status=1).stderr
    assert client.delete(path, if_version=entry.version) == entry
    with pytest.raises(FileNotFoundError):
        client.delete(path, if_version=entry.version)


@pytest.mark.parametrize("destination_shard", [2, 3])
@pytest.mark.parametrize("kind", ["file", "directory", "split directory"])
def test_rename_checks_the_version_of_the_source(cluster, client, directory, kind,
                                                 destination_shard):
    for name, shard in (("from", 2), ("to", destination_shard)):
        client.mkdir(f"{directory}/{name}")
        cluster.run("admin", "migrate", f"{directory}/{name}", "--to", shard)
    source, destination = f"{directory}/from/entry", f"{directory}/to/entry"
    (client.create if kind == "file" else client.mkdir)(source)
    if kind == "split directory":
        cluster.run("admin", "split", source, "--fragments", 3)
    entry = client.lookup(source)
    with pytest.raises(ridgeway.VersionMismatchError):
        client.rename(source, destination, if_version=entry.version + 1)
    cluster.run("mv", source, destination, "--if-version", 0, expected_status=1)
    assert client.lookup_many([source, destination]) == [entry, None]
    client.rename(source, destination, if_version=entry.version)
    assert client.lookup_many([source, destination]) == [None, entry]


def test_update_many_returns_an_entry_or_an_exception_for_each(cluster, client, directory):
    paths = [f"{directory}/{index}" for index in range(5000)]
    entries = client.create_many([(path, 7, [(1, 1)]) for path in paths])
    client.update(paths[1], size=8)
    client.delete(paths[2])
    results = client.update_many((path, {"locations": [(2, entry.id)], "if_version": entry.version})
                                 for path, entry in zip(paths, entries))
    assert isinstance(results[1], ridgeway.VersionMismatchError)
    assert isinstance(results[2], FileNotFoundError)
    assert results[3:] == client.lookup_many(paths[3:])
    assert ([(result.size, result.mtime_ns, result.locations) for result in results[3:]]
            == [(7, entry.mtime_ns, [(2, entry.id)]) for entry in entries[3:]])

    update = (paths[1], {"size": 9, "mtime_ns": -5, "locations": None})
    result, = asyncio.run(ridgeway.AsyncClient(cluster.config_path).update_many([update]))
    assert (result.size, result.mtime_ns, result.locations) == (9, -5, [(1, 1)])


@pytest.mark.parametrize("update", ["/a", ("/a",), ("/a", 5), ("/a", {"version": 1}),
                                    ("/a", {1: 1}), ("/a", {"mtime_ns": "1"}), 5])
def test_update_many_refuses_a_malformed_item_before_any_write(client, directory, update):
    entry = client.create(f"{directory}/file")
    with pytest.raises(TypeError):
        client.update_many([(f"{directory}/file", {"size": 1}), update])
    assert client.lookup(f"{directory}/file") == entry


def test_import_update_keeps_absent_attributes_and_creates_missing_files(cluster, client,
                                                                         directory):
    paths = [f"{directory}/{name}" for name in ("a", "b", "c", "new/d")]
    client.create_many([(path, 7, [(1, 1)]) for path in paths[:3]])
    lines = [{"path": paths[0], "locations": [[2, 2]]}, {"path": paths[1], "size": 0},
             {"path": paths[2], "locations": []}, {"path": paths[3], "size": 4}]
    summary = json.loads(import_lines(cluster, lines, "--update").stdout)
    assert (summary["updated_file_count"], summary["created_file_count"]) == (3, 1)
    cluster.run("import", "-", "--update", stdin=f"path,size,locations\n{paths[0]},,\n".encode())
    assert [(entry.size, entry.locations) for entry in client.lookup_many(paths)] == [
        (7, [(2, 2)]), (0, [(1, 1)]), (7, []), (4, [])]


def test_import_update_with_versions_undoes_no_concurrent_change(cluster, client, directory):
    client.mkdir(f"{directory}/removed")
    paths = [f"{directory}/{name}" for name in ("unchanged", "changed", "removed/file")]
    lines = [{"path": path, "version": client.create(path).version, "locations": [[2, 2]]}
             for path in paths]
    client.update(paths[1], locations=[(3, 3)])
    client.remove_tree(f"{directory}/removed")
    for counter in ("updated_file_count", "existing_file_count"):  # The second run resumes.
        result = import_lines(cluster, lines, "--update", "--keep-going", expected_status=1)
        assert json.loads(result.stdout)[counter] == 1
        assert "version_mismatch: line 2" in result.stderr and "not_found: line 3" in result.stderr
        assert {path: entry.locations for path, entry in client.walk(directory)} == {
            paths[0]: [(2, 2)], paths[1]: [(3, 3)]}
    assert "needs --update" in import_lines(cluster, [{"path": paths[2], "if_version": 1}],
                                            expected_status=1).stderr
