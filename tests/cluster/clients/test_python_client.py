"""The operations of the blocking Python client, against a real cluster."""

import bisect
import errno
import os
import pathlib
import pickle
import time

import pytest

import ridgeway


@pytest.fixture
def client(cluster):
    with ridgeway.Client(cluster.config_path, timeout=30) as shared_client:
        yield shared_client


def test_file_lifecycle(client, directory):
    path = f"{directory}/a/b/f"
    parent = client.mkdir(f"{directory}/a/b", parents=True, exist_ok=True)
    assert parent.type == "directory"
    assert client.mkdir(f"{directory}/a/b", parents=True, exist_ok=True) == parent

    created = client.create(path, size=5, locations=[(17, 2**64 - 1)], mtime_ns=-7)
    assert client.lookup(path) == created
    assert (created.type, created.size, created.mtime_ns) == ("file", 5, -7)
    assert created.locations == [(17, 2**64 - 1)]
    assert (created.locations[0].server, created.locations[0].object) == (17, 2**64 - 1)

    updated = client.update(path, size=6, if_version=created.version)
    assert (updated.size, updated.locations) == (6, created.locations)
    with pytest.raises(ridgeway.VersionMismatchError):
        client.update(path, locations=[], if_version=created.version)

    replaced = client.create(f"{directory}/g")
    with pytest.raises(FileExistsError):
        client.rename(path, f"{directory}/g")
    assert client.rename(path, f"{directory}/g", replace=True) == replaced
    assert client.rename(f"{directory}/g", f"{directory}/h") is None
    assert client.delete(f"{directory}/h") == updated

    client.rmdir(f"{directory}/a/b")
    client.remove_tree(directory)
    assert client.lookup_many([directory]) == [None]


@pytest.mark.parametrize("operation, name, error_type, error_number", [
    ("lookup", "missing", FileNotFoundError, errno.ENOENT),
    ("create", "f", FileExistsError, errno.EEXIST),
    ("create", "f/child", NotADirectoryError, errno.ENOTDIR),
    ("delete", ".", IsADirectoryError, errno.EISDIR),
    ("rmdir", ".", OSError, errno.ENOTEMPTY),
    ("lookup", "..", OSError, errno.EINVAL),
    ("lookup", "a\0b", OSError, errno.EINVAL),
    ("create", "x" * 256, OSError, errno.ENAMETOOLONG),
])
def test_errors_follow_posix(client, directory, operation, name, error_type, error_number):
    client.create(f"{directory}/f")
    with pytest.raises(error_type, match=operation) as caught:
        getattr(client, operation)(f"{directory}/{name}")
    assert (caught.value.errno, caught.value.filename) == (error_number, f"{directory}/{name}")


def test_invalid_arguments_name_the_parameter(client, cluster, directory):
    path = f"{directory}/f"
    with pytest.raises(ValueError, match="size"):
        client.create(path, size=-1)
    with pytest.raises(ValueError, match="server"):
        client.create(path, locations=[(2**32, 1)])
    with pytest.raises(TypeError, match="pair"):
        client.create(path, locations=[5])
    with pytest.raises(TypeError, match="not one path"):
        client.lookup_many(path)
    with pytest.raises(ValueError, match="max_staleness"):
        client.lookup(path, max_staleness=float("nan"))
    with pytest.raises(OSError, match="timeout"):
        ridgeway.Client(cluster.config_path, timeout=0)
    client.close()
    with pytest.raises(ValueError, match="closed"):
        client.lookup(path)


def test_paths_convert_as_in_the_os_module(client, directory):
    name = b"caf\xc3\xa9-\xff"
    entry = client.create(os.fsencode(directory) + b"/" + name)
    assert client.lookup(pathlib.PurePosixPath(directory, os.fsdecode(name))) == entry
    assert [child.name for child in client.list(directory)] == [os.fsdecode(name)]
    assert [child.name for child in client.list(os.fsencode(directory))] == [name]


def test_batches_have_one_result_for_each_item(client, directory):
    paths = [f"{directory}/{index}" for index in range(20_000)]
    entries = client.create_many((path, index, [(1, index)]) for index, path in enumerate(paths))
    assert [entry.size for entry in entries] == list(range(len(paths)))
    assert client.lookup_many(paths + [f"{directory}/missing"]) == entries + [None]
    assert isinstance(client.create_many([paths[0]])[0], FileExistsError)

    *deleted, missing = client.delete_many(paths + [f"{directory}/missing"])
    assert deleted == entries
    assert isinstance(missing, FileNotFoundError)


def test_scans_cover_a_fragmented_directory(client, cluster, directory):
    client.mkdir(f"{directory}/big")
    cluster.run("admin", "split", f"{directory}/big", "--fragments", 6)
    paths = [f"{directory}/big/{index}" for index in range(30_000)]
    client.create_many((path, 2, [(index % 100, index)]) for index, path in enumerate(paths))

    assert sorted(int(entry.name) for entry in client.list(f"{directory}/big")) == list(
        range(len(paths)))
    assert len(list(client.list(f"{directory}/big", limit=7000))) == 7000
    assert sorted(path for path, _ in client.walk(directory)) == sorted(
        paths + [f"{directory}/big"])
    assert sorted(path for path, _ in client.walk(directory, server=0)) == sorted(paths[::100])
    assert client.get_disk_usage(directory) == (len(paths), 1, 2 * len(paths))


def test_staleness_is_only_on_request(client, cluster, directory):
    path = f"{directory}/f"
    client.create(path, size=1)
    client.lookup(path, max_staleness=3600)
    ridgeway.Client(cluster.config_path).update(path, size=2)
    assert client.lookup(path, max_staleness=3600).size == 1
    assert client.lookup(path).size == 2
    assert client.get_statistics().cache_hit_count == 1


def test_stale_lookups_stay_within_their_bound(client, cluster, directory):
    path = f"{directory}/f"
    max_staleness_s = 0.02
    writer = ridgeway.Client(cluster.config_path)
    writer.create(path, size=0)
    acknowledged_at = [time.monotonic()]  # Indexed by size.
    while client.get_statistics().cache_hit_count < 500 or len(acknowledged_at) < 500:
        writer.update(path, size=len(acknowledged_at))
        acknowledged_at.append(time.monotonic())
        for _ in range(3):
            oldest_allowed = time.monotonic() - max_staleness_s
            size = client.lookup(path, max_staleness=max_staleness_s).size
            assert size >= bisect.bisect(acknowledged_at, oldest_allowed) - 1


def test_locations_are_named_tuples_in_a_new_list(client, directory):
    pairs = [(0, 0), (4095, 2**64 - 1), (4096, 1), (2**32 - 1, 2)]
    entry = client.create(f"{directory}/f", locations=pairs)
    entry.locations.clear()
    assert [(location.server, location.object) for location in entry.locations] == pairs
    assert {type(location) for location in entry.locations} == {ridgeway.Location}
    assert set(entry.locations) == set(pairs)
    with pytest.raises(TypeError):
        ridgeway.Entry()


def test_clients_entries_and_errors_pickle(client, directory):
    client.create(f"{directory}/f", size=3, locations=[(1, 2)])
    entry = next(client.list(directory))
    client_copy, entry_copy = pickle.loads(pickle.dumps((client, entry)))
    assert client_copy.lookup(f"{directory}/f") == entry_copy
    assert (entry_copy.name, hash(entry_copy)) == ("f", hash(entry))
    with pytest.raises(ridgeway.VersionMismatchError) as caught:
        client.update(f"{directory}/f", if_version=99)
    assert isinstance(pickle.loads(pickle.dumps(caught.value)), ridgeway.VersionMismatchError)


def test_size_totals_are_exact_beyond_64_bits(cluster, client, directory):
    cluster.run("admin", "split", directory, "--fragments", 3)
    file_count, size = 100, 2**64 - 1
    client.create_many((f"{directory}/{index}", size) for index in range(file_count))
    assert client.get_disk_usage(directory).size_bytes == file_count * size
    assert cluster.run_json("du", directory)["size_bytes"] == file_count * size
    assert cluster.run("du", directory).stdout.startswith(f"{file_count * size} bytes (1.6 ZiB)")


def test_retained_locations_do_not_change_when_others_are_read(client, directory):
    paths = [f"{directory}/{index}-é" if index % 2 else f"{directory}/{index}"
             for index in range(100)]
    client.create_many((path, 1, [(index, 2**63 + index), (5000, index)])
                       for index, path in enumerate(paths))
    retained = [entry.locations[0] for entry in client.lookup_many(paths)]
    assert [hash(entry.locations[1]) for entry in client.lookup_many(iter(paths))] == [
        hash((5000, index)) for index in range(100)]
    assert retained == [(index, 2**63 + index) for index in range(100)]


@pytest.mark.parametrize("max_staleness", [None, 5])
def test_lookup_many_equals_single_lookups(client, directory, max_staleness):
    paths = [f"{directory}/{count}" for count in (0, 1, 1024)]
    client.create_many((path, 1, [(7, 7)] * int(path.rpartition("/")[2])) for path in paths)
    paths.append(f"{directory}/")
    missing_paths = [f"{directory}/missing", f"{directory}/0/", f"{directory}/0/child"]
    entries = client.lookup_many(paths + missing_paths, max_staleness)
    assert entries == [*map(client.lookup, paths), None, None, None]
    assert pickle.loads(pickle.dumps(entries)) == entries
    assert client.lookup_many([], max_staleness) == []
    with pytest.raises(OSError, match="first"):
        client.lookup_many([directory] * 3000 + ["first", "second"], max_staleness)
