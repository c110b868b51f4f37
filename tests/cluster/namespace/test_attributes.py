"""Attributes, symbolic links and conditional creates, in the Python clients."""

import asyncio
import errno
import os
import pickle

import pytest
import ridgeway

ATTRIBUTES = {"mode": 0o4750, "uid": 7, "gid": 2**32 - 1,
              "user_attributes": {"sha256": bytes(range(256)), "empty": b"", "\udcff": b"x"}}
STRIPES = ridgeway.Layout("stripes", 1 << 20)


@pytest.fixture
def client(cluster):
    with ridgeway.Client(cluster.config_path) as opened_client:
        yield opened_client


def get_attributes(entry):
    return {name: getattr(entry, name) for name in ATTRIBUTES}


def assert_errno(error_number, function, *arguments, match=None, **options):
    with pytest.raises(OSError, match=match) as caught:
        function(*arguments, **options)
    assert caught.value.errno == error_number


def read_tree(client, path):
    return {name[len(path):]: entry for name, entry in client.walk(path)}


def test_each_operation_returns_the_attributes(client, directory):
    path = f"{directory}/file"
    entry = client.create(path, 5, [(1, 2), (3, 4)], layout=STRIPES, **ATTRIBUTES)
    assert (get_attributes(entry), entry.layout, entry.link_target) == (ATTRIBUTES, STRIPES, None)
    assert not entry.is_shared and "mode=0o4750" in repr(entry)
    assert [entry] * 7 == [
        client.lookup(path), client.lookup(path, max_staleness=5), *client.lookup_many([path]),
        *client.list(directory), *client.list_page(directory).entries,
        *read_tree(client, directory).values(), pickle.loads(pickle.dumps(entry))]
    plain_entry = client.create(f"{directory}/plain")
    assert get_attributes(plain_entry) == {"mode": None, "uid": None, "gid": None,
                                           "user_attributes": {}}
    assert client.rename(f"{directory}/plain", path, replace=True) == entry
    entry, = client.create_many([(path, {"replace": True, "size": 3, "mode": 0})])
    assert (entry.size, entry.mode) == (3, 0) and client.delete(path) == entry


def test_update_changes_only_the_given_attributes(client, directory):
    path = f"{directory}/file"
    created = client.create(path, 5, [(1, 2)], mtime_ns=9, **ATTRIBUTES)
    entry = client.update(path, mode=0o600, layout="copies", if_version=created.version)
    assert get_attributes(entry) == ATTRIBUTES | {"mode": 0o600}
    assert (entry.mtime_ns, entry.size, entry.version) == (9, 5, created.version + 1)
    assert client.update(path, size=6, locations=[]).layout == ("copies", 0)
    entry, = client.update_many([(path, {"user_attributes": {"a": b"1"}})])
    assert (entry.user_attributes, entry.uid) == ({"a": b"1"}, 7)
    assert client.update(path, user_attributes={}).user_attributes == {}
    assert client.create(path, replace=True).mode is None


@pytest.mark.parametrize("fragment_count", [0, 1, 3])
def test_directory_has_one_state_in_its_parent_and_its_fragments(cluster, client, directory,
                                                                 fragment_count):
    path = f"{directory}/child"
    created = client.mkdir(path, mtime_ns=9, **ATTRIBUTES)
    if fragment_count == 1:
        cluster.run("admin", "migrate", path, "--to", 2)
    elif fragment_count:
        cluster.run("admin", "split", path, "--fragments", fragment_count)
    assert client.lookup(path) == created and get_attributes(created) == ATTRIBUTES
    assert client.update(path, uid=8, if_version=created.version).mtime_ns == 9
    with pytest.raises(ridgeway.VersionMismatchError):
        client.update(path, uid=9, if_version=created.version)
    entry = client.update(path, mtime_ns=10)
    assert (entry.uid, entry.mode, entry.mtime_ns) == (8, 0o4750, 10)
    assert [client.lookup(path), *client.list(directory), client.mkdir(path, exist_ok=True)] == [
        entry] * 3
    cluster.run("admin", "merge", path)
    assert client.lookup(path) == entry


def test_attributes_survive_moves_the_trash_and_a_restart(create_cluster):
    cluster = create_cluster()
    client = ridgeway.Client(cluster.config_path)
    for name in ("/a/small", "/a/large", "/b"):
        client.mkdir(name, parents=True, **ATTRIBUTES)
    client.create_symlink("/a/small/link", "x" * 4095)
    client.create_many([(f"/a/large/{index}", {"user_attributes": {"v": b"x" * index},
                                               "locations": [(1, index)] * (index + 1)})
                        for index in range(0, 1024, 3)])
    expected = read_tree(client, "/a")
    cluster.run("admin", "migrate", "/a", "--to", 2)
    cluster.run("admin", "migrate", "/b", "--to", 3)
    client.rename("/a/small/link", "/b/link")
    client.rename("/b/link", "/a/small/link")
    for name in ("small", "large"):
        client.rename(f"/a/{name}", f"/b/{name}")
    client.remove_tree("/b")
    client.restore_trash(client.list_trash()[0].id)
    cluster.stop()
    cluster.start()
    assert read_tree(client, "/b") == expected
    cluster.run("admin", "check", "--skip-locations")


@pytest.mark.parametrize("options, message", [
    ({"user_attributes": {"a": b"x" * 1024}}, "1025 bytes; the limit is 1024"),
    ({"user_attributes": {str(index): b"" for index in range(65)}}, "the limit is 64"),
    ({"user_attributes": {"": b"x"}}, "must have 1 to 255 bytes"),
    ({"mode": 0o100644}, "only the permission bits"),
    ({"layout": "stripes"}, "needs stripe_bytes above 0"),
    ({"layout": "raid"}, "is not copies"),
    ({"link_target": ""}, "1 to 4095 bytes"),
    ({"link_target": "x" * 4096}, "1 to 4095 bytes"),
    ({"link_target": "a", "locations": [(1, 1)]}, "cannot have a size or locations")])
def test_invalid_attribute_changes_nothing(client, directory, options, message):
    entry = client.create(f"{directory}/file")
    assert_errno(errno.EINVAL, client.create, f"{directory}/new", match=message, **options)
    assert_errno(errno.EINVAL, client.update, f"{directory}/file", match=message, **options)
    assert list(client.list(directory)) == [entry]


def test_no_update_changes_the_kind_of_an_entry(client, directory):
    client.create(f"{directory}/file")
    client.create_symlink(f"{directory}/link", "file")
    assert_errno(errno.EINVAL, client.update, f"{directory}/file", link_target="a")
    for options in ({"size": 1}, {"locations": [(1, 1)]}, {"layout": "copies"}):
        assert_errno(errno.EINVAL, client.update, f"{directory}/link", **options)
        assert_errno(errno.EISDIR, client.update, directory, mode=0o700, **options)
    assert_errno(errno.EISDIR, client.update, "/", mode=0o700)


def test_create_checks_the_version(client, directory):
    path = f"{directory}/file"
    with pytest.raises(FileNotFoundError):
        client.create(path, replace=True, if_version=1)
    old_entry = client.create(path)
    entry = client.create(path, size=1, replace=True, if_version=old_entry.version)
    with pytest.raises(ridgeway.VersionMismatchError):
        client.create(path, size=2, replace=True, if_version=old_entry.version)
    assert_errno(errno.EINVAL, client.create, path, if_version=entry.version)
    assert client.lookup(path) == entry


def test_resolve_path_agrees_with_the_kernel(client, directory, tmp_path):
    links = {"latest": "data/v1", "data/v1/up": "../..", "chain": "latest/up/latest/",
             "back": "latest/../file", "dangling": "missing", "to_file": "data/file",
             "bad_slash": "data/file/", "bad_dots": "data/file/..", "here": ".", "loop": "loop"}
    client.mkdir(f"{directory}/data/v1", parents=True)
    (tmp_path / "data/v1").mkdir(parents=True)
    client.create(f"{directory}/data/file")
    (tmp_path / "data/file").touch()
    for name, target in links.items():
        assert client.create_symlink(f"{directory}/{name}", target).link_target == target
        (tmp_path / name).symlink_to(target)
    for name in [*links, "data", "latest/up/data/file", "to_file/x", "to_file/", "latest/missing",
                 "loop/x", "here/" * 40 + "data", "here/" * 41 + "data"]:
        try:
            os.stat(f"{tmp_path}/{name}")
        except OSError as error:
            assert_errno(error.errno, client.resolve_path, f"{directory}/{name}")
        else:
            expected = os.path.realpath(f"{tmp_path}/{name}")[len(str(tmp_path.resolve())):]
            assert client.resolve_path(f"{directory}/{name}") == directory + expected
    client.create_symlink(f"{directory}/absolute", f"/../{directory}/latest")
    assert client.resolve_path(f"{directory}/absolute".encode()) == f"{directory}/data/v1".encode()
    assert_errno(errno.ENOTDIR, client.lookup, f"{directory}/latest/up")


def test_asyncio_client_has_the_same_operations(cluster, directory):
    async def run():
        async with ridgeway.AsyncClient(cluster.config_path) as client:
            assert (await client.mkdir(f"{directory}/v1", mode=0o750)).mode == 0o750
            files = await asyncio.gather(*(client.create(f"{directory}/v1/{name}", uid=3)
                                           for name in ("b", "ab", "aa")))
            assert [entry.uid for entry in files] == [3] * 3
            link = await client.create_symlink(f"{directory}/latest", "v0")
            seal_id = await client.seal_tree(f"{directory}/v1")
            await client.update(f"{directory}/latest", link_target="v1", if_version=link.version)
            root = await client.resolve_path(f"{directory}/latest")
            assert await client.get_seal(root) == seal_id
            assert [entry.name async for entry in client.list(root, prefix="a", sort=True)] == [
                "aa", "ab"]
            assert len((await client.list_page(root, limit=2)).entries) == 2
            await client.unseal_tree(root)
            assert await client.get_seal(root) is None

    asyncio.run(run())
