"""An fsspec writer that another object owns: a buffer, an archive, a cache or a program's class."""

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
import time
import zipfile
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import fsspec
import pytest

from test_fsspec_writers import count_objects, file_system, path, restore_replaced_files

__all__ = ["file_system", "path"]  # Fixtures.


def test_transaction_commits_the_file_of_a_closed_archive(file_system, path):
    with file_system.transaction:
        with tarfile.open(fileobj=file_system.open(path, "wb"), mode="w") as archive:
            archive.addfile(tarfile.TarInfo("member"))
    assert file_system.cat(path).startswith(b"member")


def test_transaction_commits_the_file_of_a_closed_parquet_writer(file_system, path):
    schema = pytest.importorskip("pyarrow").schema([("column", "int64")])
    parquet = pytest.importorskip("pyarrow.parquet")
    with file_system.transaction:
        writer = parquet.ParquetWriter(file_system.open(path, "wb"), schema)
        writer.close()
    assert file_system.cat(path).endswith(b"PAR1")


def read_member(file_system, path):
    return zipfile.ZipFile(io.BytesIO(file_system.cat(path))).read("member")


def test_close_of_a_zip_file_system_stores_the_archive(file_system, path):
    archive = fsspec.filesystem("zip", fo=fsspec.core.OpenFile(file_system, path, "wb"), mode="w")
    archive.pipe_file("member", b"new")
    assert file_system.cat(path) == b"old"
    archive.close()
    assert read_member(file_system, path) == b"new"


def test_unclosed_zip_file_system_stores_the_archive_and_warns(file_system, path):
    archive = fsspec.filesystem("zip", fo=fsspec.core.OpenFile(file_system, path, "wb"), mode="w")
    archive.pipe_file("member", b"partial")
    with pytest.warns(RuntimeWarning, match="was not closed"):
        del archive
        gc.collect()
    assert read_member(file_system, path) == b"partial"
    assert restore_replaced_files(file_system, path) == [b"old"]


@pytest.mark.filterwarnings("ignore")
def test_chained_zip_url_stores_the_archive_unless_its_block_fails(file_system, path):
    def write_member(fails):
        with fsspec.open(f"zip://member::ridgeway://{path}", "wb", zip={"mode": "w"},
                         ridgeway=file_system.storage_options) as file:
            file.write(b"new")
            if fails:
                raise KeyError

    with contextlib.suppress(KeyError):
        write_member(fails=True)
    gc.collect()
    assert file_system.cat(path) == b"old"
    write_member(fails=False)
    gc.collect()
    assert read_member(file_system, path) == b"new"


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("closes_member", [False, True])
def test_block_of_a_chained_zip_url_stores_the_archive_or_raises(file_system, directory, path,
                                                                 closes_member):
    def write_member(target):
        with fsspec.open(f"zip://member::ridgeway://{target}", "wb", zip={"mode": "w"},
                         ridgeway=file_system.storage_options) as file:
            file.write(b"new")
            if closes_member:
                file.close()

    write_member(path)
    assert read_member(file_system, path) == b"new"
    with pytest.raises(IsADirectoryError):
        write_member(directory)


def test_members_of_open_files_share_one_archive(file_system, path):
    members = fsspec.open_files(f"zip://*::ridgeway://{path}", "wb", num=2, zip={"mode": "w"},
                                ridgeway=file_system.storage_options)
    for member in members:
        with member as file:
            file.write(b"new")
            file.close()
    del members, member, file
    gc.collect()
    assert zipfile.ZipFile(io.BytesIO(file_system.cat(path))).namelist() == ["0", "1"]


@pytest.mark.parametrize("ending", ["del owner; gc.collect()", "sys.exit()"])
@pytest.mark.parametrize("finalizer", ["self.file.close()", "pass"])
def test_finalizer_of_an_owner_in_a_cycle_can_close_the_file(file_system, path, tmp_path, ending,
                                                             finalizer):
    process = subprocess.run([sys.executable, "-c", f"""
import gc, pickle, sys
class Owner:
    def __init__(self, file):
        self.file, self.cycle = file, self
    def __del__(self):
        {finalizer}
owner = Owner(pickle.load(sys.stdin.buffer).open({path!r}, "w"))
owner.file.write("new")
owner.file.flush()
{ending}
"""], input=pickle.dumps(file_system), check=True, stderr=subprocess.PIPE,
                             env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)})
    assert file_system.cat(path) == b"new", process.stderr
    assert (b"was not closed" in process.stderr, count_objects(tmp_path)) == (
        (True, 3) if finalizer == "pass" else (False, 2))


def test_failed_text_block_of_a_cache_keeps_the_file(file_system, path):
    cache = fsspec.filesystem("simplecache", fs=file_system)
    with pytest.raises(KeyError), cache.open(path, "w") as file:
        file.write("partial")
        raise KeyError
    del file
    gc.collect()
    assert file_system.cat(path) == b"old"


def test_failed_asynchronous_exit_stack_keeps_the_file(file_system, path):
    async def write_and_fail():
        async with contextlib.AsyncExitStack() as stack:
            file = stack.enter_context(file_system.open(path, "wb"))
            stack.enter_context(io.TextIOWrapper(file)).write("partial")
            stack.callback(file_system.pipe, f"{path}-cleanup", b"cleanup")
            raise KeyError

    with pytest.raises(KeyError):
        asyncio.run(write_and_fail())
    assert (file_system.cat(path), file_system.cat(f"{path}-cleanup")) == (b"old", b"cleanup")


@pytest.mark.parametrize("encoding", ["utf-16", "utf-8-sig"])
def test_foreign_text_wrapper_writes_one_byte_order_mark(file_system, path, encoding):
    for mode in ("wb", "ab"):
        with io.TextIOWrapper(file_system.open(path, mode), encoding=encoding) as file:
            file.write("row")
            assert file.buffer.writable() and not file.buffer.seekable()
    assert file_system.cat(path) == "rowrow".encode(encoding)


def test_threads_that_share_a_writer_fill_one_object(file_system, path):
    create_object = file_system.object_store.create_object

    def create_object_slowly():
        time.sleep(0.2)
        return create_object()

    with (mock.patch.object(file_system.object_store, "create_object", create_object_slowly),
          file_system.open(path, "wb") as file, ThreadPoolExecutor(4) as executor):
        list(executor.map(file.write, [b"row"] * 4))
    assert len(file_system.client.lookup(path).locations) == 1
    assert file_system.cat(path) == b"row" * 4


@pytest.mark.parametrize("is_asynchronous", [False, True])
@pytest.mark.parametrize("callback_fails", [False, True])
def test_exit_stack_decides_by_its_current_exception(file_system, path, is_asynchronous,
                                                     callback_fails):
    def write_file(stack):
        stack.enter_context(io.TextIOWrapper(file_system.open(path, "wb"))).write("new")
        if callback_fails:
            stack.callback(int, "no number")
        else:
            stack.enter_context(contextlib.suppress(KeyError))
            raise KeyError

    async def run_stack():
        if is_asynchronous:
            async with contextlib.AsyncExitStack() as stack:
                write_file(stack)
        else:
            with contextlib.ExitStack() as stack:
                write_file(stack)

    with pytest.raises(ValueError) if callback_fails else contextlib.nullcontext():
        asyncio.run(run_stack())
    assert file_system.cat(path) == (b"old" if callback_fails else b"new")


def run_program(file_system, path, program):
    """Returns the standard error of `program`, which has the variables `file_system` and `path`."""
    prefix = ("import gc, io, pickle, sys, threading\n"
              "file_system, path = pickle.load(sys.stdin.buffer)\n")
    process = subprocess.run([sys.executable, "-c", prefix + program], timeout=120,
                             input=pickle.dumps((file_system, path)), stderr=subprocess.PIPE,
                             env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)})
    assert process.returncode == 0, process.stderr.decode()
    return process.stderr.decode()


@pytest.mark.parametrize("ending", ["del owner; gc.collect()", "sys.exit()"])
@pytest.mark.parametrize("opener", [
    "file_system.open(path, 'w')", "io.TextIOWrapper(file_system.open(path, 'wb'))"])
def test_finalizer_of_an_owner_stores_buffered_text(file_system, path, opener, ending):
    errors = run_program(file_system, path, f"""
class Owner:
    def __init__(self, file):
        self.file, self.cycle = file, self
    def __del__(self):
        self.file.close()
owner = Owner({opener})
owner.file.write("new")
{ending}
""")
    assert file_system.cat(path) == b"new", errors


@pytest.mark.parametrize("compression", [None, "gzip"])
def test_close_at_the_exit_does_not_wait_for_a_daemon_thread(file_system, path, compression):
    errors = run_program(file_system, path, f"""
import functools, os, queue, time, types
class Owner:
    def __del__(self):
        self.file.close()
# The daemon thread must run no function of this module, which would keep `owner` alive.
chunks = queue.Queue()
object_writer = types.SimpleNamespace(write=chunks.put, close=int)
file_system.object_store.create_object = functools.partial(tuple, [(0, 1), object_writer])
owner = Owner()
owner.file = file_system.open(path, "wb", compression={compression!r})
owner.file.write(b"first")
chunks.maxsize = 1
threading.Thread(target=owner.file.write, args=[os.urandom(1 << 20)], daemon=True).start()
while not chunks.not_full._waiters:
    time.sleep(0.01)
""")
    assert file_system.cat(path) == b"old"
    assert "daemon thread" in errors


@pytest.mark.parametrize("protocol", ["simplecache", "filecache", "blockcache"])
@pytest.mark.parametrize("mode, data", [("wb", b"new"), ("w", "new")])
def test_compressing_open_of_a_cache_stores_the_file(file_system, path, protocol, mode, data):
    cache = fsspec.filesystem(protocol, fs=file_system, skip_instance_cache=True)
    with pytest.raises(KeyError), cache.open(path, mode, compression="gzip") as file:
        file.write(data)
        raise KeyError
    assert file_system.cat(path) == b"old"
    with cache.open(path, mode, compression="gzip") as file:
        file.write(data)
    assert gzip.decompress(file_system.cat(path)) == b"new"
    with cache.transaction, cache.open(path, mode, compression="gzip") as file:
        file.write(data * 2)
    assert gzip.decompress(file_system.cat(path)) == b"newnew"


@pytest.mark.parametrize("statement", ["pass", "owner.file.flush()"])
def test_close_at_the_exit_reaches_an_asynchronous_store(file_system, path, tmp_path, statement):
    (tmp_path / "remote_store.py").write_text("""
import fsspec.asyn
class RemoteFile(fsspec.spec.AbstractBufferedFile):
    def _upload_chunk(self, final=False):
        self.fs.exists(self.path)
class RemoteFileSystem(fsspec.asyn.AsyncFileSystem):
    async def _exists(self, path):
        return False
    async def _info(self, path):
        return {"name": path}
    async def _rm_file(self, path):
        pass
    def _open(self, path, mode, **options):
        return RemoteFile(self, path, mode)
fsspec.register_implementation("remote", RemoteFileSystem)
""")
    errors = run_program(file_system, path, f"""
sys.path.append({str(tmp_path)!r})
import remote_store, ridgeway.object_store
class Owner:
    def __del__(self):
        self.file.close()
file_system.object_store = ridgeway.object_store.FsspecObjectStore("remote://objects")
owner = Owner()
owner.file = file_system.open(path, "w")
owner.file.write("longer")
{statement}
""")
    assert file_system.size(path) == len("longer"), errors


@pytest.mark.parametrize("statements, is_stored", [
    ("with member.open() as file: file.write(b'new')", True),
    ("file = member.open(); del member\nwith file: file.write(b'new')", True),
    ("with suppress(KeyError), member.open() as file: raise KeyError\n"
     "member.close()", False),
    ("io.TextIOWrapper(member.open()).write('new')", True)])
def test_opened_member_of_a_chained_zip_url_decides_on_the_archive(file_system, path, statements,
                                                                   is_stored):
    run_program(file_system, path, f"""
import fsspec
from contextlib import suppress
member = fsspec.open("zip://member::ridgeway://" + path, "wb", zip=dict(mode="w"),
                     ridgeway=file_system.storage_options)
{statements}
member = file = None
""")
    if is_stored:
        assert read_member(file_system, path) == b"new"
    else:
        assert file_system.cat(path) == b"old"


def test_unclosed_arrow_stream_over_a_zip_member_stores_the_archive(file_system, path):
    pytest.importorskip("pyarrow")
    run_program(file_system, path, """
import fsspec, pyarrow
member = fsspec.open("zip://member::ridgeway://" + path, "wb", zip=dict(mode="w"),
                     ridgeway=file_system.storage_options)
pyarrow.output_stream(member.open(), buffer_size=4096).write(b"new")
del member
""")
    assert read_member(file_system, path) == b"new"
    assert restore_replaced_files(file_system, path) == [b"old"]
