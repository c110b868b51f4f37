"""A path that ends in "/" or "/." names only a directory.

test_posix_model.py compares each single operation with Linux. These tests cover the rest.
"""

import pytest
import ridgeway

pytestmark = pytest.mark.parametrize("suffix", ["/", "/.", "/.//"])


def test_commands_do_not_act_on_a_file(cluster, directory, suffix):
    path, missing_path = f"{directory}/file", f"{directory}/missing"
    cluster.run("create", path)
    entries = cluster.export_entries(directory)
    commands = [[*command.split(), path + suffix] for command in
                ("lookup", "ls", "find", "du", "export", "rm", "rm -r", "rmdir", "update --size 1")]
    commands += [["mv", path + suffix, missing_path], ["mv", "-f", path, missing_path + suffix]]
    for command in commands:
        assert "not_directory" in cluster.run(*command, expected_status=1).stderr
    assert "is_directory" in cluster.run("create", missing_path + suffix, expected_status=1).stderr
    assert cluster.export_entries(directory) == entries


def test_batches_and_scans_do_not_act_on_a_file(cluster, directory, suffix):
    client = ridgeway.Client(cluster.config_path)
    path = f"{directory}/file"
    entry, error = client.create_many([path, f"{directory}/new{suffix}"])
    assert isinstance(error, IsADirectoryError)
    assert isinstance(client.delete_many([path + suffix])[0], NotADirectoryError)
    assert client.lookup_many([path + suffix, path, directory + suffix]) == [
        None, entry, client.lookup(directory)]
    with pytest.raises(NotADirectoryError):
        list(client.walk(path + suffix))
    assert [name for name, _ in client.walk(directory + suffix)] == [path]


def test_cache_serves_both_forms_of_a_path_from_one_entry(cluster, directory, suffix):
    client = ridgeway.Client(cluster.config_path)
    path = f"{directory}/file"
    entry = client.create(path)
    for _ in range(2):
        with pytest.raises(NotADirectoryError):
            client.lookup(path + suffix, max_staleness=3600)
        assert client.lookup(path, max_staleness=3600) == entry
        assert client.lookup(directory + suffix, max_staleness=3600).type == "directory"
    assert client.get_statistics().cache_hit_count == 4


def test_rename_across_shards_moves_only_a_directory(cluster, directory, suffix):
    client = ridgeway.Client(cluster.config_path)
    source, destination = f"{directory}/source", f"{directory}/destination"
    for shard, path in enumerate((source, destination), start=1):
        client.mkdir(path + suffix)
        cluster.run("admin", "migrate", path + suffix, "--to", shard)
    client.create(f"{source}/file")
    client.mkdir(f"{source}/tree")
    for paths in ((f"{source}/file{suffix}", f"{destination}/new"),
                  (f"{source}/file", f"{destination}/new{suffix}")):
        with pytest.raises(NotADirectoryError, match="trailing slash"):
            client.rename(*paths, replace=True)
    client.rename(f"{source}/tree{suffix}", f"{destination}/new{suffix}")
    assert [entry.name for entry in client.list(source)] == ["file"]
    assert client.lookup(f"{destination}/new").type == "directory"
