"""`open` reports what would refuse even an empty file, since some programs never call `close`."""

import errno

import fsspec
import pytest

from local_cluster import wait_until
from test_fsspec_writers import file_system, path

__all__ = ["file_system", "path"]  # Fixtures.


def get_open_errno(file_system, path, mode="wb"):
    try:
        file_system.open(path, mode).discard()
    except OSError as error:
        return error.errno
    return None


@pytest.mark.parametrize("is_cached", [False, True])
@pytest.mark.parametrize("mode", ["wb", "ab"])
def test_seal(file_system, directory, path, tmp_path, mode, is_cached):
    file_system.symlink(f"{directory}-outside", f"{directory}/link")
    file_system.client.seal_tree(directory)
    if is_cached:
        file_system = fsspec.filesystem("simplecache", fs=file_system,
                                        cache_storage=str(tmp_path / "cache"))
    assert [get_open_errno(file_system, f"{directory}/{name}", mode)
            for name in ("file", "new", "parent/new", "link")] == [errno.EROFS] * 3 + [None]


def test_grant(cluster, directory, path, tmp_path):
    config_path = cluster.issue_config(tmp_path, "writer", "--read", directory,
                                       "--write", f"{directory}/own",
                                       "--write", f"{directory}/missing/own")
    writer = fsspec.filesystem("ridgeway", config=config_path, object_store=tmp_path / "objects")
    assert [get_open_errno(writer, f"{directory}/{name}")
            for name in ("file", "new", "missing/own/new", "own", "own/parent/new")] == [
                errno.EACCES] * 3 + [None] * 2


@pytest.mark.parametrize("limits, refused_names", [
    ({"entries": 1}, ["new", "a/new", "a/b/new"]), ({"entries": 2}, ["a/new", "a/b/new"]),
    ({"entries": 3}, ["a/b/new"]), ({"entries": 4}, []),
    ({"bytes": 2}, ["new", "a/new", "a/b/new"]), ({"bytes": 3}, [])])
def test_quota(file_system, directory, path, limits, refused_names):
    file_system.client.set_quota(directory, **limits)
    for name in ("file", "new", "a/new", "a/b/new"):
        expected_errno = errno.EDQUOT if name in refused_names else None
        assert get_open_errno(file_system, f"{directory}/{name}") == expected_errno, name
    assert file_system.find(directory, withdirs=True)[-1:] == [path]


def test_quota_of_another_partition(file_system, directory):
    file_system.mkdir(f"{directory}/inner")
    file_system.client.set_quota(f"{directory}/inner", entries=100)  # It becomes a boundary.
    file_system.client.set_quota(directory, entries=1)
    wait_until(lambda: get_open_errno(file_system, f"{directory}/inner/new") == errno.EDQUOT,
               "the outer quota refuses the open")


def test_path_that_is_no_file(file_system, directory, path):
    assert [get_open_errno(file_system, name) for name in (directory, f"{path}/below", "/")] == [
        errno.EISDIR, errno.ENOTDIR, errno.EISDIR]


def test_mapper_reports_a_refused_removal(file_system, directory):
    mapper = file_system.get_mapper(f"{directory}/keys")
    mapper.clear()  # Its root is missing.
    mapper.update({"a": b"1", "group/b": b"2"})
    for key in ("missing", "a/child", "group"):
        with pytest.raises(KeyError):
            del mapper[key]
    file_system.client.seal_tree(directory)
    try:
        for remove in (mapper.clear, lambda: mapper.pop("a")):
            with pytest.raises(OSError) as caught:
                remove()
            assert caught.value.errno == errno.EROFS
    finally:
        file_system.client.unseal_tree(directory)
    del mapper["a"]
    assert list(mapper) == ["group/b"]
    mapper.clear()
    assert (list(mapper), file_system.isdir(mapper.root)) == ([], True)
