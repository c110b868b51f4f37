"""An fsspec writer below other libraries' wrappers, and beside other threads and tasks."""

import asyncio
import contextlib
import gc
import gzip
import io
import os
import pickle
import subprocess
import sys
import tarfile
import threading
import zlib
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import fsspec
import pytest

from ridgeway.object_store import FsspecObjectStore
from test_fsspec_writers import (file_system, for_each_opener, for_each_wrapper, path,
                                 restore_replaced_files)

__all__ = ["file_system", "path"]  # Fixtures.


@for_each_wrapper
def test_close_of_an_opened_open_file_stores_it_or_raises(file_system, directory, path, mode, data,
                                                          compression):
    def write_file(target):
        file = fsspec.core.OpenFile(file_system, target, mode, compression=compression).open()
        file.write(data)
        file.close()

    write_file(path)
    with file_system.open(path, compression=compression) as reader:
        assert reader.read() == b"new"
    with pytest.raises(IsADirectoryError):
        write_file(directory)


@for_each_opener
@pytest.mark.parametrize("mode, data", [("wb", b"new"), ("w", "new")])
@pytest.mark.parametrize("suppresses", [False, True])
def test_block_of_the_file_decides_after_a_wrapper_closed_it(file_system, path, open_file, mode,
                                                             data, suppresses):
    class Wrapper(contextlib.AbstractContextManager):
        def __exit__(self, *details):
            file.close()
            return suppresses

    with contextlib.suppress(KeyError), open_file(file_system, path, mode) as file, Wrapper():
        file.write(data)
        raise KeyError
    assert file_system.cat(path) == (b"new" if suppresses else b"old")


@for_each_opener
def test_block_that_handles_its_exception_stores_the_file(file_system, path, open_file):
    @contextlib.contextmanager
    def log_errors():
        with open_file(file_system, path, "w") as file:
            try:
                yield
            except KeyError:
                file.write("failed")

    with log_errors():
        raise KeyError
    with contextlib.ExitStack() as stack:
        stack.enter_context(open_file(file_system, path, "ab")).write(b" twice")
        stack.enter_context(contextlib.suppress(KeyError))
        raise KeyError
    assert file_system.cat(path) == b"failed twice"


@pytest.mark.parametrize("open_file", [lambda cache, *arguments: cache.open(*arguments),
                                       fsspec.core.OpenFile])
def test_failed_block_of_a_caching_file_system_keeps_the_file(file_system, path, open_file):
    cache = fsspec.filesystem("simplecache", fs=file_system, skip_instance_cache=True)
    with pytest.raises(KeyError), open_file(cache, path, "wb") as file:
        file.write(b"partial")
        raise KeyError
    assert file_system.cat(path) == b"old"
    with open_file(cache, path, "wb") as file:
        file.write(b"new")
    assert file_system.cat(path) == b"new"


def test_finalizer_that_does_not_reach_the_file_leaves_its_close_alone(file_system, path):
    class NonClosingProxy:
        def __getattr__(self, name):
            return (lambda: None) if name == "close" else getattr(file, name)

    file = file_system.open(path, "wb")
    io.TextIOWrapper(NonClosingProxy()).write("new")
    file.close()
    assert file_system.cat(path) == b"new"


def test_exit_of_a_parquet_writer_decides_by_its_own_exception(file_system, path):
    schema = pytest.importorskip("pyarrow").schema([("column", "int64")])
    parquet = pytest.importorskip("pyarrow.parquet")

    async def write_and_fail():
        async with contextlib.AsyncExitStack() as stack:
            stack.enter_context(parquet.ParquetWriter(path, schema, filesystem=file_system))
            raise KeyError

    @contextlib.contextmanager
    def write_and_handle_error():
        with parquet.ParquetWriter(path, schema, filesystem=file_system):
            with contextlib.suppress(KeyError):
                yield

    with pytest.raises(KeyError):
        asyncio.run(write_and_fail())
    assert file_system.cat(path) == b"old"
    with write_and_handle_error():
        raise KeyError
    assert file_system.cat(path).endswith(b"PAR1")


@pytest.mark.parametrize("compression", [None, "gzip"])
@pytest.mark.parametrize(("statement", "is_closed"), [
    ("del text", False),
    ("text.cycle = text; del text; gc.collect()", False),
    ("del file; gc.collect(); sys.exit()", False),
    ("text.close()", True),
    ("Owner()", True),
    ("owner = io.BytesIO(); owner.cycle = owner; weakref.finalize(owner, text.close); del owner; "
     "gc.collect()", True),
    ("owner = Owner(); owner.cycle = owner; del owner; gc.collect()", True)])
def test_text_wrapper_of_a_pyarrow_stream_stores_the_file(
        file_system, path, compression, statement, is_closed):
    pytest.importorskip("pyarrow")
    program = f"""
import gc, io, pickle, sys, weakref, pyarrow
class Owner:
    def __del__(self):
        text.close()
file = pickle.load(sys.stdin.buffer).open({path!r}, "wb")
text = io.TextIOWrapper(pyarrow.output_stream(file, compression={compression!r}))
text.write("new")
{statement}
"""
    subprocess.run([sys.executable, "-c", program], input=pickle.dumps(file_system), check=True)
    with file_system.open(path, compression=compression) as file:
        assert file.read() == b"new"
    assert restore_replaced_files(file_system, path) == ([] if is_closed else [b"old"])


def test_block_of_an_asynchronous_generator_outlasts_its_first_task(file_system, path):
    async def write_steps():
        with file_system.transaction:
            for contents in (b"first", b"last"):
                yield file_system.pipe(path, contents)

    async def run_steps():
        steps = write_steps()
        for _ in range(3):
            assert file_system.cat(path) == b"old"
            await asyncio.ensure_future(anext(steps, None))

    asyncio.run(run_steps())
    assert file_system.cat(path) == b"last"


def test_write_joins_no_transaction_of_a_task_that_has_ended(file_system, path):
    async def start_transaction():
        file_system.start_transaction()

    asyncio.run(start_transaction())
    file_system.pipe(path, b"new")
    assert file_system.cat(path) == b"new"


@pytest.mark.parametrize("uses_block", [False, True])
def test_rollback_of_another_thread_hides_no_loss(file_system, path, uses_block):
    with ThreadPoolExecutor(1) as pool, contextlib.ExitStack() as stack:
        transaction = (stack.enter_context(file_system.transaction) if uses_block
                       else file_system.start_transaction())
        file_system.pipe(path, b"new")
        pool.submit(transaction.complete, commit=False).result()
    if uses_block:
        assert file_system.cat(path) == b"new"
    else:
        with pytest.raises(OSError, match="discarded"):
            file_system.end_transaction()


def test_thread_that_could_join_two_transactions_is_refused(file_system, path):
    with ThreadPoolExecutor(1) as owner, ThreadPoolExecutor(1) as pool, file_system.transaction:
        owner.submit(file_system.start_transaction).result()
        with pytest.raises(OSError, match="2 transactions"):
            pool.submit(file_system.pipe, path, b"new").result()
        owner.submit(file_system.end_transaction).result()


@pytest.mark.parametrize("is_nested", [False, True])
def test_each_asyncio_task_has_its_own_transaction(file_system, directory, path, is_nested):
    async def write_file(target, fails):
        with contextlib.suppress(KeyError), file_system.transaction:
            file_system.pipe(target, b"new")
            if fails:
                await asyncio.sleep(0)
                raise KeyError

    async def run_tasks():
        await asyncio.gather(write_file(path, True), write_file(f"{directory}/other", False))

    with file_system.transaction if is_nested else contextlib.nullcontext():
        asyncio.run(run_tasks())
        assert file_system.exists(f"{directory}/other") != is_nested
    assert (file_system.cat(path), file_system.cat(f"{directory}/other")) == (b"old", b"new")


def test_end_of_a_superseded_transaction_raises(file_system, path):
    file_system.start_transaction()
    file_system.pipe(path, b"new")
    with file_system.transaction:
        pass
    with pytest.raises(OSError, match="discarded"):
        file_system.end_transaction()


@pytest.mark.parametrize("fails", [False, True])
def test_transaction_publishes_no_file_that_another_thread_still_writes(file_system, path, fails):
    with contextlib.suppress(KeyError), ThreadPoolExecutor(1) as pool, file_system.transaction:
        file = pool.submit(file_system.open, path, "wb").result()
        file.write(b"first half")
        if fails:
            raise KeyError
    assert file_system.cat(path) == b"old"
    if fails:
        with pytest.raises(OSError, match="transaction"):
            file.close()
    else:
        file.write(b", second half")
        file.close()
    assert file_system.cat(path) == (b"old" if fails else b"first half, second half")


def test_transaction_commits_the_compressed_file_of_a_running_thread(file_system, path):
    def write_file():
        with gzip.open(file_system.open(path, "wb"), "wb") as file:
            file.write(b"new")

    with ThreadPoolExecutor(1) as pool, file_system.transaction:
        pool.submit(write_file).result()
    assert gzip.decompress(file_system.cat(path)) == b"new"


def test_transaction_fails_between_gzip_members_of_another_thread(file_system, path):
    def write_member():
        with gzip.open(file, "wb") as compressor:
            compressor.write(b"row")

    with pytest.raises(OSError, match="still open"):
        with ThreadPoolExecutor(1) as pool, file_system.transaction:
            file = pool.submit(file_system.open, path, "wb").result()
            pool.submit(write_member).result()
    with pytest.raises(ValueError, match="closed file"):
        file.write(b"next member")
    with pytest.raises(OSError, match="transaction has failed"):
        file.close()
    assert file_system.cat(path) == b"old"


def test_transaction_reports_a_file_that_a_running_thread_has_dropped(file_system, path):
    with pytest.raises(OSError, match="still open"):
        with ThreadPoolExecutor(1) as pool, file_system.transaction:
            pool.submit(lambda: file_system.open(path, "wb").write(b"new")).result()
    assert file_system.cat(path) == b"old"


def test_transaction_commits_the_tar_archive_of_a_running_thread(file_system, path, request):
    def write_archive():
        with tarfile.open(fileobj=file_system.open(path, "wb"), mode="w") as archive:
            archive.add(__file__, "member")

    request.addfinalizer(gc.enable)
    gc.disable()
    with ThreadPoolExecutor(1) as pool, file_system.transaction:
        pool.submit(write_archive).result()
    assert b"member" in file_system.cat(path)


def test_transaction_accepts_the_retry_of_a_dropped_file(file_system, path):
    with ThreadPoolExecutor(1) as pool, file_system.transaction:
        pool.submit(lambda: file_system.open(path, "wb").write(b"partial")).result()
        pool.submit(file_system.pipe, path, b"new").result()
    assert file_system.cat(path) == b"new"


def test_exclusive_create_does_not_replace_the_complete_file_of_a_thread(file_system, directory):
    path = f"{directory}/file"
    with pytest.raises(FileExistsError), ThreadPoolExecutor(1) as pool, file_system.transaction:
        pool.submit(lambda: gzip.open(file_system.open(path, "wb"), "wb").close()).result()
        file_system.pipe_file(path, b"", mode="create")
    assert file_system.cat(path).startswith(b"\x1f\x8b")


def test_transaction_reports_an_archive_that_a_result_still_references(file_system, path):
    def write_archive():
        with tarfile.open(fileobj=file_system.open(path, "wb"), mode="w") as archive:
            archive.add(__file__, "member")
        return archive

    with pytest.raises(OSError, match="still open"):
        with ThreadPoolExecutor(1) as pool, file_system.transaction:
            archive = pool.submit(write_archive).result()
    assert archive.closed and file_system.cat(path) == b"old"


def test_transaction_publishes_no_partial_trailer_of_another_thread(file_system, path):
    barrier = threading.Barrier(2, timeout=120)
    write_field = gzip.write32u

    def wait_and_write_field(output, value):
        if value == zlib.crc32(b"new"):  # `close` has written only the last compressed block.
            barrier.wait()
            barrier.wait()
        write_field(output, value)

    def write_file():
        file = file_system.open(path, "wb")
        with gzip.open(file, "wb") as compressor:
            compressor.write(b"new")
        file.close()

    with mock.patch("gzip.write32u", wait_and_write_field), ThreadPoolExecutor(1) as pool:
        with pytest.raises(OSError, match="still open"), file_system.transaction:
            future = pool.submit(write_file)
            barrier.wait()
        barrier.wait()
        with pytest.raises(ValueError, match="closed file"):
            future.result()
    assert file_system.cat(path) == b"old"


@pytest.mark.parametrize("delegates", [False, True])
def test_delegated_exit_of_a_text_wrapper_keeps_the_former_file(file_system, path, delegates):
    class Owner(contextlib.AbstractContextManager):
        def __exit__(self, *details):
            if delegates:
                return file.__exit__(*details)
            file.close()

    file = io.TextIOWrapper(file_system.open(path, "wb"))
    with pytest.raises(KeyError), Owner():
        file.write("new")
        raise KeyError
    assert file_system.cat(path) == (b"old" if delegates else b"new")


def test_exit_stores_an_open_writer_of_an_asynchronous_store(cluster, file_system, path, tmp_path):
    path += "-new"
    (tmp_path / "remote_store.py").write_text("""
import asyncio, fsspec.asyn
class RemoteFile(fsspec.spec.AbstractBufferedFile):
    def close(self, sync=fsspec.asyn.sync, loop=fsspec.asyn.get_loop(), sleep=asyncio.sleep):
        sync(loop, sleep, 0)
class RemoteStore:
    def create_object(self):
        return (0, 1), RemoteFile(None, "object", "wb")
""")
    result = subprocess.run([sys.executable, "-c", """
import sys, ridgeway.fsspec
from remote_store import RemoteStore
file = ridgeway.fsspec.RidgewayFileSystem(sys.argv[1], None, RemoteStore()).open(sys.argv[2], "wb")
file.write(b"partial")
""", cluster.config_path, path], check=True, timeout=60, capture_output=True, text=True,
                            cwd=tmp_path,
                            env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)})
    assert (file_system.size(path), result.stderr) == (len(b"partial"), "")


def test_store_objects_do_not_accumulate_clients(cluster, tmp_path):
    descriptor_counts = []
    for _ in range(2):
        for _ in range(40):
            assert fsspec.filesystem("ridgeway", config=cluster.config_path,
                                     object_store=FsspecObjectStore(tmp_path)).exists("/")
        descriptor_counts.append(len(os.listdir("/proc/self/fd")))
    assert descriptor_counts[1] < descriptor_counts[0] + 40


def test_writer_syncs_the_directories_that_another_has_just_created(tmp_path):
    (tmp_path / "a" / "b").mkdir(parents=True)
    _, writer = FsspecObjectStore(tmp_path / "a" / "b" / "{object}").create_object()
    synced_paths = set()
    with mock.patch("os.fsync", lambda descriptor: synced_paths.add(
            os.readlink(f"/proc/self/fd/{descriptor}"))):
        writer.close()
    assert {str(tmp_path / name) for name in ("", "a", "a/b")} <= synced_paths


def test_store_that_95d95ac_pickled_reads_its_objects(tmp_path):
    (tmp_path / "7").write_bytes(b"data")
    store = object.__new__(FsspecObjectStore)
    vars(store).update(_servers=(0,), _file_system=fsspec.filesystem("file"),
                       _path_format=f"{tmp_path}/{{object}}")
    assert pickle.loads(pickle.dumps(store)).read_range((0, 7), 0, 4) == b"data"
