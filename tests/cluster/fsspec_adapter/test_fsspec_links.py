"""Symbolic links and the layouts of entries in the fsspec file system."""

import errno
from unittest import mock

import fsspec
import pytest

import ridgeway.fsspec
from ridgeway._links import LinkFollower
from ridgeway.object_store import FsspecObjectStore

CONTENTS = bytes(range(23))


@pytest.fixture
def file_system(cluster, tmp_path):
    (tmp_path / "objects").mkdir()
    return fsspec.filesystem("ridgeway", config=cluster.config_path, skip_instance_cache=True,
                             object_store=FsspecObjectStore(f"{tmp_path}/objects/{{object}}"))


def create_file(file_system, path, tmp_path, layout, objects):
    for index, data in enumerate(objects):
        (tmp_path / "objects" / str(index)).write_bytes(data)
    file_system.client.create(path, len(CONTENTS), [(1, index) for index in range(len(objects))],
                              layout=layout)


def split_into_stripes(stripe_bytes, object_count):
    return [bytes(byte for byte in CONTENTS if byte // stripe_bytes % object_count == index)
            for index in range(object_count)]


@pytest.mark.parametrize("layout, objects", [
    ("copies", [b"", CONTENTS[:4], CONTENTS]),
    ("concatenation", [CONTENTS[:1], CONTENTS[1:]]),
    *((ridgeway.Layout("stripes", stripe_bytes), split_into_stripes(stripe_bytes, object_count))
      for stripe_bytes, object_count in [(1, 2), (4, 3), (5, 1), (100, 2)])])
def test_each_range_obeys_the_layout(file_system, directory, tmp_path, layout, objects):
    create_file(file_system, f"{directory}/file", tmp_path, layout, objects)
    for start in range(len(CONTENTS)):
        for end in range(start, len(CONTENTS) + 2, 3):
            assert file_system.cat_file(f"{directory}/file", start, end) == CONTENTS[start:end]


def test_short_stripe_is_an_error(file_system, directory, tmp_path):
    first, second = split_into_stripes(4, 2)
    create_file(file_system, f"{directory}/file", tmp_path, ("stripes", 4), [first[:-1], second])
    with pytest.raises(OSError) as caught:
        file_system.cat_file(f"{directory}/file")
    assert caught.value.errno == errno.EIO


def test_reads_follow_links_as_in_the_local_file_system(file_system, directory, tmp_path):
    results = []
    for system, root in [(fsspec.filesystem("file"), f"{tmp_path}/root"), (file_system, directory)]:
        system.makedirs(f"{root}/v1/train")
        system.pipe_file(f"{root}/v1/train/part-0", b"data")
        for name, target in [("latest", "v1"), ("v1/alias", "train/part-0"), ("loop", "loop"),
                             ("dangling", "missing")]:
            if system is file_system:
                system.symlink(target, f"{root}/{name}")
            else:
                (tmp_path / "root" / name).symlink_to(target)
        paths = [f"{root}/{name}" for name in ("latest", "latest/alias", "latest/train/part-0",
                                               "dangling", "loop", "latest/missing")]
        results.append(repr([
            [(system.exists(path), system.isdir(path), system.isfile(path), system.islink(path))
             for path in paths],
            [system.cat_file(path) for path in paths[1:3]], system.sizes(paths[1:3]),
            system.info(paths[1])["destination"], sorted(system.ls(paths[0], detail=False)),
            sorted((item["name"], item["type"]) for item in system.ls(paths[0], detail=True)),
            system.find(root), system.find(paths[0]), system.du(f"{root}/latest/train"),
            [(path, names, sorted(files)) for path, names, files in system.walk(paths[0])],
            [system.glob(f"{root}/{pattern}")
             for pattern in ("latest/*/part-0", "latest/train/p*", "latest/**", "l*")],
        ]).replace(root, ""))
    assert results[1] == results[0]


def test_info_has_the_attributes(file_system, directory):
    file_system.client.create(f"{directory}/file", uid=0, user_attributes={"a": b"1"})
    file_system.symlink(f"ridgeway://{directory}/file", f"{directory}/link")
    file_system.chmod(f"{directory}/link", 0o600)
    assert {"mode": 0o600, "uid": 0, "user_attributes": {"a": b"1"}, "type": "file",
            "islink": True}.items() <= file_system.info(f"{directory}/link").items()
    file_system.rm(f"{directory}/file")
    assert file_system.lexists(f"{directory}/link") and not file_system.exists(f"{directory}/link")


def test_listing_fails_if_a_link_replaces_its_directory(file_system, directory):
    client, path = file_system.client, f"{directory}/listed"
    client.mkdir(path)
    for name in ("a", "b"):
        client.create(f"{path}/{name}")
    list_entries = LinkFollower.list

    def replace_after_first_entry(follower, listed_path):
        yield next(list_entries(follower, listed_path))
        client.rename(path, f"{path}-v1")
        client.create_symlink(path, "listed-v1")
        yield from client.list(path)  # As the request for the next page.

    with (mock.patch.object(LinkFollower, "list", replace_after_first_entry),
          pytest.raises(NotADirectoryError)):
        file_system.ls(path)
