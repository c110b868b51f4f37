"""File contents through the fsspec file system and an object store."""

import errno
import gzip
import itertools
import multiprocessing
import os
import subprocess
import sys
from unittest import mock

import fsspec
import pytest

import ridgeway.fsspec
from local_cluster import REPOSITORY_ROOT, wait_until
from ridgeway.object_store import FsspecObjectStore


@pytest.fixture
def file_system(cluster, tmp_path):
    return fsspec.filesystem("ridgeway", config=cluster.config_path, object_store=tmp_path)


def read_objects(object_directory):
    return sorted(path.read_bytes() for path in object_directory.rglob("*") if path.is_file())


@pytest.mark.parametrize("url", ["{}", "file://{}", "memory://{}"])
def test_contents_round_trip(cluster, directory, tmp_path, url):
    options = {"config": cluster.config_path, "object_store": url.format(tmp_path)}
    data = os.urandom(11 << 20)
    with fsspec.open(f"ridgeway://{directory}/new/file", "wb", **options) as file:
        file.write(data[:100])
        file.write(memoryview(data)[100:])
    file_system = fsspec.filesystem("ridgeway", **options)
    file_system.copy(f"{directory}/new/file", f"{directory}/copy")
    with file_system.open(f"{directory}/copy") as file:
        file.seek(-5, os.SEEK_END)
        assert file.read(100) == data[-5:]
        file.seek(0)
        assert file.read() == data
    original, copy = (file_system.info(f"{directory}/{name}") for name in ("new/file", "copy"))
    assert original["size"] == len(data) and original["locations"] != copy["locations"]


def test_text_append_and_compression(file_system, directory):
    for line in ("één\n", "two\n"):
        with file_system.open(f"{directory}/log", "a", encoding="utf-8") as file:
            file.write(line)
    with file_system.open(f"{directory}/log", "r", encoding="utf-8") as file:
        assert list(file) == ["één\n", "two\n"]
    with fsspec.core.OpenFile(file_system, f"{directory}/data.gz", "wb", "gzip") as file:
        file.write(b"data")
    assert gzip.decompress(file_system.cat(f"{directory}/data.gz")) == b"data"


def test_every_range_of_existing_objects(cluster, directory, tmp_path):
    for name, data in [("17-1", b"abc"), ("17-2", b""), ("4-3", b"defg")]:
        (tmp_path / name).write_bytes(data)
    store = FsspecObjectStore(f"{tmp_path}/{{server}}-{{object}}")
    file_system = fsspec.filesystem("ridgeway", config=cluster.config_path, object_store=store)
    path = f"{directory}/file"
    file_system.client.create(path, 7, [(17, 1), (17, 2), (4, 3)])
    for start, end in itertools.product([None, *range(-8, 9)], repeat=2):
        assert file_system.cat_file(path, start, end) == b"abcdefg"[start:end]


@pytest.mark.parametrize("location_count", [0, 1, 2])
def test_objects_shorter_than_the_file_are_an_error(file_system, directory, location_count):
    path = f"{directory}/file"
    file_system.pipe(path, b"abc")
    file_system.client.update(path, 10, file_system.info(path)["locations"] * location_count)
    with pytest.raises(OSError) as caught:
        file_system.cat_file(path)
    assert caught.value.errno == errno.EIO


def test_file_changes_only_when_its_writer_closes(file_system, directory):
    path = f"{directory}/file"
    file_system.pipe(path, b"old")
    with file_system.open(path) as reader:
        with file_system.open(path, "wb") as writer:
            writer.write(b"newer")
            assert file_system.cat(path) == b"old"
        assert (file_system.cat(path), reader.read()) == (b"newer", b"old")


def test_failed_writes_leave_neither_a_file_nor_an_object(file_system, directory, tmp_path):
    path = f"{directory}/file"
    with pytest.raises(KeyError), file_system.open(path, "wb") as file:
        file.write(b"partial")
        raise KeyError
    with pytest.raises(KeyError), file_system.transaction:
        file_system.pipe(path, b"uncommitted")
        raise KeyError
    with mock.patch("os.fsync", side_effect=OSError(errno.EIO, "")), pytest.raises(OSError):
        file_system.pipe(path, b"unsynced")
    with pytest.raises(IsADirectoryError):
        file_system.pipe(directory, b"refused")
    assert (file_system.ls(directory), read_objects(tmp_path)) == ([], [])


@pytest.mark.parametrize("mode, error_type", [("xb", FileExistsError),
                                              ("ab", ridgeway.VersionMismatchError)])
def test_concurrent_write_is_not_overwritten(file_system, directory, tmp_path, mode, error_type):
    path = f"{directory}/file"
    if mode == "ab":
        file_system.touch(path)
    with pytest.raises(error_type), file_system.open(path, mode) as file:
        file.write(b"second")
        file_system.pipe(path, b"first")
    assert (file_system.cat(path), read_objects(tmp_path)) == (b"first", [b"first"])


def test_object_is_kept_after_an_unknown_outcome(file_system, directory):
    create = file_system.client.create

    def create_and_time_out(*arguments, **options):
        create(*arguments, **options)
        raise ridgeway.OutcomeUnknownError

    with mock.patch.object(file_system.client, "create", create_and_time_out):
        with pytest.raises(ridgeway.OutcomeUnknownError), file_system.transaction:
            file_system.pipe(f"{directory}/file", b"data")
    assert file_system.cat(f"{directory}/file") == b"data"


def test_mv_renames_and_rm_removes_only_what_is_named(file_system, directory):
    file_system.pipe({f"{directory}/a/{name}": b"data" for name in ("1", "[1]", "2.txt", "3.txt")})
    file_id = file_system.info(f"{directory}/a/1")["id"]
    file_system.mv(f"{directory}/a", f"{directory}/new/b", recursive=True)
    file_system.mv(f"{directory}/new/b", directory)
    file_system.mv(f"{directory}/b/*.txt", f"{directory}/texts")
    file_system.rm(f"{directory}/b/[1]")
    with pytest.raises(OSError):
        file_system.rm(f"{directory}/b")
    with pytest.raises(FileNotFoundError):
        file_system.mv(f"{directory}/missing", f"{directory}/other/missing")
    assert file_system.find(directory) == [
        f"{directory}/{name}" for name in ("b/1", "texts/2.txt", "texts/3.txt")]
    assert file_system.info(f"{directory}/b/1")["id"] == file_id
    file_system.rm(f"{directory}/*", recursive=True)
    assert file_system.ls(directory) == []


def test_garbage_queue_frees_exactly_the_unused_objects(create_cluster, tmp_path):
    cluster = create_cluster(node_count=1)
    cluster.run("garbage", "enable")
    file_system = fsspec.filesystem("ridgeway", config=cluster.config_path, object_store=tmp_path)
    file_system.pipe({"/a": b"replaced", "/b": b"deleted", "/c": b"kept"})
    file_system.mv("/c", "/a")
    file_system.rm("/b")

    def free_garbage():
        batch = file_system.client.read_garbage()
        for location in 2 * batch.locations:
            file_system.object_store.delete_object(location)
        file_system.client.acknowledge_garbage(batch)
        return read_objects(tmp_path) == [b"kept"]

    wait_until(free_garbage, "deletion of two objects")


@pytest.mark.parametrize("start_method", ["fork", "spawn"])
def test_worker_processes_read_contents(file_system, directory, start_method):
    contents = {f"{directory}/{index}": b"%d" % index for index in range(8)}
    file_system.pipe(contents)
    with multiprocessing.get_context(start_method).Pool(2) as pool:
        assert pool.map(file_system.cat_file, contents) == list(contents.values())


@pytest.mark.parametrize("method_name", ["close", "discard"])
def test_forked_child_leaves_an_open_file_to_its_parent(file_system, directory, method_name):
    path = f"{directory}/file"
    with file_system.open(path, "wb") as file:
        file.write(b"before ")
        child = multiprocessing.get_context("fork").Process(target=getattr(file, method_name))
        child.start()
        child.join()
        assert child.exitcode == 0 and not file_system.exists(path)
        file.write(b"after")
    assert file_system.cat(path) == b"before after"


def test_example_trains_from_parquet_files(cluster, directory, tmp_path):
    pytest.importorskip("pyarrow.dataset")
    result = subprocess.run(
        [sys.executable, REPOSITORY_ROOT / "examples" / "train_from_parquet.py",
         f"{directory}/dataset", "--config", cluster.config_path, "--object-store", tmp_path],
        capture_output=True, text=True, env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)},
        timeout=300)
    assert result.stdout == "learned y = 3.00x + 1.00 from 32000 rows\n", result.stderr
