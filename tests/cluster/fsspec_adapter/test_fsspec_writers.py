"""An fsspec writer publishes at its close, never after a failure, and reports every error."""

import asyncio
import contextlib
import errno
import gc
import multiprocessing
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import fsspec
import pytest

import ridgeway.fsspec
from node_pause import pause_nodes, raise_timeout, schedule_signal_handler
from ridgeway.object_store import FsspecObjectStore

for_each_wrapper = pytest.mark.parametrize("mode, data, compression", [
    (mode, data, compression) for mode, data in [("wb", b"new"), ("w", "new")]
    for compression in (None, "gzip", "bz2", "xz", "zip")])
for_each_opener = pytest.mark.parametrize(
    "open_file", [ridgeway.fsspec.RidgewayFileSystem.open, fsspec.core.OpenFile])


@pytest.fixture
def file_system(cluster, tmp_path):
    return fsspec.filesystem("ridgeway", config=cluster.config_path,
                             object_store=tmp_path / "objects")


@pytest.fixture
def path(file_system, directory):
    file_system.pipe(f"{directory}/file", b"old")
    return f"{directory}/file"


def restore_replaced_files(file_system, path):
    """Returns the contents that unclosed writers have replaced at `path`, from the oldest."""
    directory, name = os.path.split(path)
    contents = []
    for tree in file_system.client.list_trash():
        if os.path.dirname(tree.path) == directory:
            file_system.client.restore_trash(tree.id)
            contents.append(file_system.cat(f"{tree.path}/{name}"))
    return contents


def count_objects(tmp_path):
    return sum(path.is_file() for path in (tmp_path / "objects").rglob("*"))


@pytest.mark.parametrize("mode", ["wb", "ab"])
def test_missing_store_takes_no_write_of_a_file_with_objects(cluster, file_system, path, tmp_path,
                                                             mode):
    unmounted = fsspec.filesystem("ridgeway", config=cluster.config_path,
                                  object_store=tmp_path / "unmounted")
    with pytest.raises(OSError, match="directory is missing"):
        with unmounted.open(path, mode) as file:
            file.write(b"new")
    assert (file_system.cat(path), (tmp_path / "unmounted").exists()) == (b"old", False)


def test_store_that_has_disappeared_is_not_created_again(file_system, directory, path, tmp_path):
    (tmp_path / "objects").rename(tmp_path / "moved")
    with pytest.raises(OSError, match="directory is missing"):
        file_system.pipe(f"{directory}/new", b"new")
    assert not (tmp_path / "objects").exists()


@pytest.mark.parametrize("mount_point", ["nfs", "nfs/0"])
def test_empty_mount_point_takes_no_overwrite(cluster, file_system, path, tmp_path, mount_point):
    (tmp_path / mount_point).mkdir(parents=True)
    unmounted = fsspec.filesystem("ridgeway", config=cluster.config_path,
                                  object_store=tmp_path / "nfs")
    with pytest.raises(OSError, match="directory is missing or empty"):
        unmounted.open(path, "wb")
    assert (file_system.cat(path), list((tmp_path / mount_point).iterdir())) == (b"old", [])
    (tmp_path / "nfs/0/.staging").mkdir(parents=True)  # It is a new store after all.
    unmounted.pipe(path, b"new")
    assert unmounted.cat(path) == b"new"


@pytest.mark.parametrize("mount_point", ["objects", "objects/0"])
def test_mount_point_that_has_become_empty_takes_no_new_file(file_system, directory, path, tmp_path,
                                                             mount_point):
    (tmp_path / mount_point).rename(tmp_path / "moved")
    (tmp_path / mount_point).mkdir()
    with pytest.raises(OSError, match="directory is missing or empty"):
        file_system.pipe(f"{directory}/new", b"new")
    assert not list((tmp_path / mount_point).iterdir())


def test_new_server_takes_an_overwrite(cluster, file_system, path, tmp_path):
    store = FsspecObjectStore(tmp_path / "objects", servers=[1])
    fsspec.filesystem("ridgeway", config=cluster.config_path, object_store=store).pipe(path, b"new")
    assert file_system.cat(path) == b"new"


def test_store_on_an_unmounted_file_system_of_fstab_is_not_created(cluster, directory, tmp_path):
    table_path, root = tmp_path / "fstab", tmp_path / "shared disk" / "objects"
    line = f"server:/export {tmp_path}/shared\\040disk nfs defaults 0 0\n"
    file_system = fsspec.filesystem("ridgeway", config=cluster.config_path, object_store=root)
    with mock.patch("ridgeway.object_store._FSTAB_PATH", str(table_path)):
        table_path.write_text(line)
        with pytest.raises(OSError, match="is not mounted"):
            file_system.pipe(f"{directory}/new", b"new")
        assert not root.exists()
        table_path.write_text(f"#{line}\n/dev/root / ext4\n/swap none swap\n")
        file_system.pipe(f"{directory}/new", b"new")
    assert root.is_dir()


@pytest.mark.parametrize("mount_point", ["objects", "objects/0"])
def test_unmounted_mount_point_of_fstab_takes_no_object(file_system, directory, tmp_path,
                                                        mount_point):
    (tmp_path / mount_point).mkdir(parents=True)
    (tmp_path / "fstab").write_text(f"server:/export {tmp_path / mount_point} nfs defaults 0 0\n")
    with (mock.patch("ridgeway.object_store._FSTAB_PATH", str(tmp_path / "fstab")),
          pytest.raises(OSError, match="is not mounted")):
        file_system.pipe(f"{directory}/new", b"new")
    assert not list((tmp_path / mount_point).iterdir())


def test_touch_sets_the_time_of_a_directory(file_system, directory):
    former_time = file_system.modified(directory)
    file_system.touch(directory, truncate=False)
    assert file_system.modified(directory) > former_time


@for_each_opener
@for_each_wrapper
def test_close_stores_the_file_or_raises(file_system, directory, path, open_file, mode, data,
                                         compression):
    with open_file(file_system, path, mode, compression=compression) as file:
        file.write(data)
    with file_system.open(path, compression=compression) as reader:
        assert reader.read() == b"new"
    with pytest.raises(IsADirectoryError):
        with open_file(file_system, directory, mode, compression=compression) as file:
            file.write(data)


@for_each_opener
@for_each_wrapper
def test_exception_in_the_block_keeps_the_file(file_system, path, tmp_path, open_file, mode, data,
                                               compression):
    with pytest.raises(KeyError):
        with open_file(file_system, path, mode, compression=compression) as file:
            file.write(data)
            raise KeyError
    del file
    gc.collect()
    assert (file_system.cat(path), count_objects(tmp_path)) == (b"old", 1)


@pytest.mark.parametrize("options", [{"compression": "unknown"}, {"encoding": "unknown"}])
def test_failed_open_keeps_the_file(file_system, path, options):
    with pytest.raises((ValueError, LookupError)):
        file_system.open(path, "w", **options)
    gc.collect()
    assert file_system.cat(path) == b"old"


def test_deliberate_close_during_an_exception_stores_the_file(file_system, path):
    file = file_system.open(path, "wb")
    try:
        file.write(b"handler")
        raise KeyError
    except KeyError:
        file.close()
    assert file_system.cat(path) == b"handler"
    with pytest.raises(KeyError), contextlib.ExitStack() as stack:
        stack.callback(file_system.pipe, path, b"cleanup")
        raise KeyError
    assert file_system.cat(path) == b"cleanup"


@pytest.mark.parametrize("mode, data", [("wb", b"new"), ("w", "new" * 10_000)], ids=["wb", "w"])
def test_each_close_after_a_failed_write_raises(file_system, path, mode, data):
    file = file_system.open(path, mode)
    error = OSError(errno.ENOSPC, "the store is full")
    with mock.patch.object(file_system.object_store, "create_object", side_effect=error):
        with pytest.raises(OSError):
            file.write(data)
    for _ in range(2):
        with pytest.raises(OSError, match="the store is full"):
            file.close()
    assert file_system.cat(path) == b"old"


@pytest.mark.parametrize("calls_client", [False, True])
def test_interrupted_close_keeps_its_object(cluster, file_system, path, tmp_path, calls_client):
    create = file_system.client.create
    handler = (lambda: file_system.client.lookup("/..")) if calls_client else raise_timeout

    def create_with_interrupt(*arguments, **options):
        with pause_nodes(cluster), schedule_signal_handler(handler):
            create(*arguments, **options)

    with mock.patch.object(file_system.client, "create", create_with_interrupt):
        with pytest.raises(OSError):
            file_system.pipe(path, b"new")
    assert count_objects(tmp_path) == 3  # With the staging entry.
    assert file_system.cat(path) in (b"old", b"new")


def test_exclusive_upload_overwrites_no_concurrent_file(file_system, directory, tmp_path):
    class ConcurrentWriter(fsspec.callbacks.Callback):
        def relative_update(self, increment=1):
            file_system.pipe(f"{directory}/file", b"first")

    (tmp_path / "local").write_bytes(b"second")
    with pytest.raises(FileExistsError):
        file_system.put_file(tmp_path / "local", f"{directory}/file", ConcurrentWriter(),
                             mode="create")
    with pytest.raises(ValueError, match="mode must be"):
        file_system.pipe_file(f"{directory}/file", b"third", mode="exclusive")
    assert file_system.cat(f"{directory}/file") == b"first"


def test_exit_of_a_forked_child_does_not_flush_the_object(cluster, file_system, path, tmp_path):
    subprocess.run([sys.executable, "-c", """
import os, sys, ridgeway.fsspec, ridgeway.object_store
class BufferingStore(ridgeway.object_store.FsspecObjectStore):
    def create_object(self):
        location, writer = super().create_object()
        writer.close()
        return location, open(self._get_path(location), "wb")
file_system = ridgeway.fsspec.RidgewayFileSystem(sys.argv[1], None, BufferingStore(sys.argv[2]))
with file_system.open(sys.argv[3], "wb") as file:
    file.write(b"header,")
    if os.fork() == 0:
        sys.exit()
    os.wait()
    file.write(b"payload")
""", cluster.config_path, tmp_path / "objects", path], check=True, timeout=120,
                   env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)})
    assert file_system.cat(path) == b"header,payload"


def test_relative_store_url_does_not_follow_the_working_directory(cluster, directory, tmp_path,
                                                                  monkeypatch):
    monkeypatch.chdir(tmp_path)
    file_system = fsspec.filesystem("ridgeway", config=cluster.config_path,
                                    object_store="file://objects")
    monkeypatch.chdir(cluster.directory)
    fsspec.filesystem("ridgeway", skip_instance_cache=True, **file_system.storage_options).pipe(
        f"{directory}/file", b"data")
    assert file_system.cat(f"{directory}/file") == b"data"


def test_failed_commit_ends_the_transaction(file_system, directory, path, tmp_path):
    with pytest.raises(IsADirectoryError), file_system.transaction:
        file_system.pipe({directory: b"refused", path: b"uncommitted"})
    assert count_objects(tmp_path) == 1
    file_system.pipe(path, b"new")
    assert file_system.cat(path) == b"new"


def test_nested_transaction_keeps_the_files_of_the_outer_one(file_system, path):
    with file_system.transaction:
        file_system.pipe(path, b"new")
        with pytest.raises(KeyError), file_system.transaction:
            file_system.pipe(path, b"failed")
            raise KeyError
    assert file_system.cat(path) == b"new"


def run_in_child(function, *arguments):
    child = multiprocessing.get_context("fork").Process(target=function, args=arguments)
    child.start()
    child.join()
    return child.exitcode


def test_forked_child_is_outside_the_transaction(file_system, path):
    with file_system.transaction:
        assert run_in_child(file_system.pipe, path, b"new") == 0
    assert file_system.cat(path) == b"new"


def test_object_ignores_a_transaction_on_the_store(cluster, directory):
    file_system = fsspec.filesystem("ridgeway", config=cluster.config_path,
                                    object_store="memory://objects")
    with pytest.raises(KeyError), fsspec.filesystem("memory").transaction:
        file_system.pipe(f"{directory}/file", b"data")
        raise KeyError
    assert file_system.cat(f"{directory}/file") == b"data"


def test_forked_child_opens_the_store_again(cluster, path, tmp_path):
    class ForkUnsafeFileSystem(fsspec.implementations.local.LocalFileSystem):
        def __init__(self, **options):
            super().__init__(**options)
            self.owner_pid = os.getpid()

        def cat_file(self, *arguments, **options):
            assert self.owner_pid == os.getpid()
            return super().cat_file(*arguments, **options)

    with mock.patch("fsspec.core.url_to_fs", lambda url, **_: (ForkUnsafeFileSystem(), url)):
        file_system = fsspec.filesystem("ridgeway", config=cluster.config_path,
                                        object_store=tmp_path / "objects", skip_instance_cache=True)
    assert run_in_child(file_system.cat_file, path) == 0


def test_local_store_behind_a_wrapper_is_synced(cluster, directory, tmp_path):
    file_system = fsspec.filesystem("ridgeway", config=cluster.config_path,
                                    object_store=f"simplecache::file://{tmp_path}/objects")
    with mock.patch("os.fsync") as fsync:
        file_system.pipe(f"{directory}/file", b"data")
    assert fsync.called and file_system.cat(f"{directory}/file") == b"data"


@pytest.mark.filterwarnings("ignore:.*was not committed")
def test_transactions_do_not_merge(file_system, directory, path):
    def write_in_transaction():
        with file_system.transaction:
            file_system.pipe(f"{directory}/other", b"new")

    file_system.start_transaction()
    file_system.pipe(path, b"never ended")
    write_in_transaction()
    file_system.rm(f"{directory}/other")
    with pytest.raises(KeyError), file_system.transaction, ThreadPoolExecutor() as executor:
        executor.submit(write_in_transaction).result()
        executor.submit(file_system.pipe, path, b"failed").result()
        raise KeyError
    assert (file_system.cat(path), file_system.cat(f"{directory}/other")) == (b"old", b"new")


def test_context_manager_of_the_program_closes_its_file_after_an_error(file_system, path):
    @contextlib.contextmanager
    def log_errors():
        file = file_system.open(path, "w")
        try:
            yield
        except KeyError:
            file.write("failed")
            file.close()

    with log_errors():
        raise KeyError
    assert file_system.cat(path) == b"failed"


def test_failed_asynchronous_stack_keeps_the_file(file_system, path):
    async def write_and_fail():
        async with contextlib.AsyncExitStack() as stack:
            stack.enter_context(fsspec.core.OpenFile(file_system, path, "wb")).write(b"partial")
            raise KeyError

    with pytest.raises(KeyError):
        asyncio.run(write_and_fail())
    assert file_system.cat(path) == b"old"


@pytest.mark.parametrize("options", [{"buffer_size": 64}, {"compression": "gzip"}])
def test_unclosed_pyarrow_stream_stores_the_file(file_system, path, options):
    pyarrow = pytest.importorskip("pyarrow")
    with pytest.warns(RuntimeWarning, match="was not closed"):
        pyarrow.output_stream(file_system.open(path, "wb"), **options).write(b"unclosed")
        gc.collect()
    with file_system.open(path, compression=options.get("compression")) as reader:
        assert reader.read() == b"unclosed"
    assert restore_replaced_files(file_system, path) == [b"old"]

    with file_system.open(path, "wb") as file:
        pyarrow.output_stream(file, **options).write(b"closed file")
    with pyarrow.output_stream(file_system.open(path, "ab"), **options) as stream:
        stream.write(b", closed stream")
    with file_system.open(path, compression=options.get("compression")) as reader:
        assert reader.read() == b"closed file, closed stream"


def test_unclosed_parquet_writer_stores_the_file(file_system, path):
    table = pytest.importorskip("pyarrow").table({"column": [1]})
    parquet = pytest.importorskip("pyarrow.parquet")
    with pytest.warns(RuntimeWarning, match="was not closed"):
        parquet.ParquetWriter(path, table.schema, filesystem=file_system).write(table)
        gc.collect()
    assert parquet.read_table(path, filesystem=file_system) == table
    assert restore_replaced_files(file_system, path) == [b"old"]


def test_finalizer_of_the_program_stores_its_file(file_system, path):
    class Log:
        def __del__(self):
            with fsspec.core.OpenFile(file_system, path, "w") as file:
                file.write("new")

    Log()
    assert file_system.cat(path) == b"new"


@for_each_opener
@pytest.mark.parametrize("encoding", ["utf-16", "utf-32", "utf-8-sig"])
def test_text_has_one_byte_order_mark(file_system, path, open_file, encoding):
    for mode in ("w", "a"):
        with open_file(file_system, path, mode, encoding=encoding) as file:
            file.write(mode)
            assert not file.buffer.seekable()
    assert file_system.cat(path) == "wa".encode(encoding)


def test_mv_refuses_a_source_with_uncommitted_files(file_system, directory):
    file_system.mkdir(f"{directory}/staging")
    file_system.mkdir(f"{directory}/stag")
    with file_system.transaction:
        file_system.pipe(f"{directory}//staging/model", b"data")
        with pytest.raises(OSError, match="transaction"):
            file_system.mv(f"{directory}/staging", f"{directory}/step")
        file_system.mv(f"{directory}/stag", f"{directory}/other")
    assert file_system.ls(directory, detail=False) == [f"{directory}/other", f"{directory}/staging"]
