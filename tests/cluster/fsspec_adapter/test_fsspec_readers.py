"""An fsspec reader returns the bytes of the version that it opened, or an error."""

import errno
import gc
import os
import pickle
from unittest import mock

import fsspec
import pytest

import ridgeway.fsspec  # noqa: F401
from ridgeway.object_store import FsspecObjectStore


@pytest.fixture
def file_system(cluster, tmp_path):
    return fsspec.filesystem("ridgeway", config=cluster.config_path,
                             object_store=FsspecObjectStore(f"{tmp_path}/{{object}}"))


def test_concurrent_reads_agree_on_the_offsets_of_objects(file_system, directory, tmp_path):
    for object_id, data in enumerate([b"a", b"bcd", b"efghi"]):
        (tmp_path / str(object_id)).write_bytes(data)
    file_system.client.create(f"{directory}/file", 9, [(0, 0), (0, 1), (0, 2)])
    reader = file_system.open(f"{directory}/file", cache_type="none")
    store = file_system.object_store

    def get_size_during_a_prefetch(location):
        patch.stop()
        reader.cache.fetcher(0, 1)
        return store.get_size(location)

    patch = mock.patch.object(store, "get_size", get_size_during_a_prefetch)
    patch.start()
    reader.seek(2)
    assert reader.read(2) == b"cd"


def test_reader_keeps_its_version_in_a_pickle_and_in_info(file_system, directory):
    file_system.pipe(f"{directory}/file", b"old bytes")
    with file_system.open(f"{directory}/file") as reader:
        reader.seek(1)
        file_system.pipe(f"{directory}/file", b"the new contents")
        assert pickle.loads(pickle.dumps(reader)).read() == b"ld bytes"
        assert reader.info()["size"] == 9


@pytest.mark.parametrize("change, is_repair", [
    ({}, True), ({"mtime_ns": 7}, False),
    ({"user_attributes": {"ridgeway.generation": b"1"}}, False)])
def test_reader_follows_a_repair_and_no_overwrite(file_system, directory, tmp_path, change,
                                                  is_repair):
    (tmp_path / "2").write_bytes(b"data")
    file_system.client.create(f"{directory}/file", 4, [(0, 1)])
    reader = pickle.loads(pickle.dumps(file_system.open(f"{directory}/file")))
    file_system.client.update(f"{directory}/file", locations=[(0, 2)], **change)
    if is_repair:
        assert reader.read() == b"data"
    else:
        with pytest.raises(OSError, match="lacks one of the file's objects"):
            reader.read()


def test_missing_object_is_not_a_missing_path(file_system, directory):
    file_system.makedirs(f"{directory}/source")
    file_system.client.create(f"{directory}/source/file", 1, [(0, 0)])
    for read_file in (
            lambda: file_system.copy(f"{directory}/source", f"{directory}/copy", recursive=True),
            lambda: file_system.get_mapper(f"{directory}/source").get("file")):
        with pytest.raises(OSError) as caught:
            read_file()
        assert caught.value.errno == errno.EIO


def test_unpickled_file_systems_release_their_descriptors(file_system):
    gc.collect()
    descriptor_count = len(os.listdir("/proc/self/fd"))
    for _ in range(20):
        assert pickle.loads(pickle.dumps(file_system)).isdir("/")
    gc.collect()
    assert len(os.listdir("/proc/self/fd")) <= descriptor_count


def test_store_on_an_arrow_file_system(cluster, directory, tmp_path):
    arrow = pytest.importorskip("pyarrow.fs")
    from fsspec.implementations.arrow import ArrowFSWrapper
    with mock.patch("fsspec.core.url_to_fs",
                    lambda url, **_: (ArrowFSWrapper(arrow.LocalFileSystem()), url)):
        file_system = fsspec.filesystem("ridgeway", config=cluster.config_path,
                                        object_store=tmp_path)
    file_system.pipe(f"{directory}/file", b"data")
    assert file_system.cat_file(f"{directory}/file", 0, 3) == b"dat"


def test_configuration_of_fsspec_names_the_store(cluster, directory, tmp_path, monkeypatch):
    monkeypatch.setitem(fsspec.config.conf, "ridgeway", {"object_store": str(tmp_path)})
    file_system = fsspec.filesystem("ridgeway", config=cluster.config_path)
    file_system.pipe(f"{directory}/file", b"data")
    assert file_system.cat(f"{directory}/file") == b"data"


@pytest.mark.parametrize("has_store_object", [False, True])
def test_unpickled_readers_share_a_client(cluster, file_system, directory, tmp_path,
                                          has_store_object):
    if not has_store_object:
        file_system = fsspec.filesystem("ridgeway", config=cluster.config_path,
                                        object_store=tmp_path / "objects")
    file_system.pipe(f"{directory}/file", b"data")
    message = pickle.dumps(file_system.open(f"{directory}/file"))
    readers = [pickle.loads(message)]
    descriptor_count = len(os.listdir("/proc/self/fd"))
    readers += [pickle.loads(message) for _ in range(100)]
    assert len(os.listdir("/proc/self/fd")) < descriptor_count + 10
    assert {reader.read() for reader in readers} == {b"data"}
