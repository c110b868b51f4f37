"""An fsspec transaction publishes only complete files, and only if it succeeds."""

import asyncio
import bz2
import contextlib
import gzip
import io
import lzma
import zipfile

import fsspec
import pytest
from fsspec.implementations.dirfs import DirFileSystem

from test_fsspec_writers import count_objects, file_system, path

__all__ = ["file_system", "path"]  # Fixtures.


def open_arrow_stream(file):
    return pytest.importorskip("pyarrow").output_stream(file, buffer_size=16)


@pytest.mark.parametrize("wrap_file, data", [
    (lambda file: file, b"row"), (io.TextIOWrapper, "row"), (io.BufferedWriter, b"row"),
    (lambda file: gzip.open(file, "wb"), b"row"), (lambda file: bz2.open(file, "wb"), b"row"),
    (open_arrow_stream, b"row")])
def test_transaction_with_an_open_file_stores_nothing(file_system, path, tmp_path, wrap_file, data):
    with pytest.raises(OSError, match=f"still open.*{path}"), file_system.transaction:
        file_system.pipe(f"{path}-closed", b"all")
        file = file_system.open(path, "wb")
        wrapper = wrap_file(file)
        wrapper.write(data)
    with pytest.raises(OSError, match="transaction has failed"):
        file.close()
    with contextlib.suppress(OSError, ValueError):
        wrapper.close()
    assert (file_system.cat(path), count_objects(tmp_path)) == (b"old", 1)
    assert not file_system.exists(f"{path}-closed")
    file_system.pipe(path, b"new")
    assert file_system.cat(path) == b"new"


@pytest.mark.parametrize("open_text", [
    lambda file_system, path: file_system.open(path, "w", compression="gzip"),
    lambda file_system, path: fsspec.core.OpenFile(file_system, path, "w").open()])
def test_transaction_with_an_open_text_file_stores_nothing(file_system, path, open_text):
    with pytest.raises(OSError, match="still open"), file_system.transaction:
        file = open_text(file_system, path)
        file.write("new")
    assert file_system.cat(path) == b"old"


@pytest.mark.parametrize("module", [gzip, bz2, lzma])
@pytest.mark.parametrize("mode, data", [("wb", b"new"), ("wt", "new")])
def test_transaction_commits_the_file_of_a_compressor_unless_its_block_failed(
        file_system, path, module, mode, data):
    with pytest.raises(OSError, match="still open"), file_system.transaction:
        with contextlib.suppress(KeyError), module.open(file_system.open(path, "wb"), mode) as file:
            file.write(data)
            raise KeyError
    assert file_system.cat(path) == b"old"
    with file_system.transaction, module.open(file_system.open(path, "wb"), mode) as file:
        file.write(data)
    assert module.decompress(file_system.cat(path)) == b"new"


@pytest.mark.parametrize("write_file", [
    lambda file: gzip.open(file, "wb").write(b"partial"),
    lambda file: zipfile.ZipFile(file, "w").writestr("member", b"partial")])
def test_transaction_refuses_the_file_of_a_finalized_compressor(file_system, path, write_file):
    with pytest.raises(OSError, match="still open"), file_system.transaction:
        write_file(file_system.open(path, "wb"))
    assert file_system.cat(path) == b"old"


def test_transaction_refuses_an_open_buffer_below_a_closed_compressor(file_system, path):
    with pytest.raises(OSError, match="still open"), file_system.transaction:
        buffer = io.BufferedWriter(file_system.open(path, "wb"), 16)
        with gzip.open(buffer, "wb") as file:
            file.write(bytes(range(100)))
    assert file_system.cat(path) == b"old"


@pytest.mark.parametrize("first_mode", ["wb", "ab"])
def test_append_to_an_uncommitted_file_is_refused(file_system, path, first_mode):
    with pytest.raises(OSError, match="after its transaction"), file_system.transaction:
        for mode in (first_mode, "ab"):
            with file_system.open(path, mode) as file:
                file.write(b"row")
    assert file_system.cat(path) == b"old"


@pytest.mark.parametrize("inner_commits", [False, True])
@pytest.mark.parametrize("outer_commits", [False, True])
def test_start_transaction_nests_in_a_block(file_system, directory, inner_commits, outer_commits):
    with contextlib.suppress(KeyError), file_system.transaction:
        file_system.pipe(f"{directory}/before", b"new")
        transaction = file_system.start_transaction()
        file_system.pipe(f"{directory}/inner", b"new")
        file_system.end_transaction() if inner_commits else transaction.complete(commit=False)
        file_system.pipe(f"{directory}/after", b"new")
        if not outer_commits:
            raise KeyError
    assert [file_system.exists(f"{directory}/{name}") for name in ("before", "inner", "after")] == [
        outer_commits, outer_commits and inner_commits, outer_commits]


def test_outer_end_transaction_reports_the_files_that_an_inner_start_discarded(file_system, path):
    file_system.start_transaction()
    file_system.pipe(path, b"new")
    file_system.start_transaction()
    file_system.end_transaction()
    with pytest.raises(OSError, match="discarded"):
        file_system.end_transaction()
    assert file_system.cat(path) == b"old"


@pytest.fixture(params=["blockcache", "filecache", "simplecache", "dir"])
def wrapper(request, file_system):
    if request.param == "dir":
        return DirFileSystem("/", file_system, skip_instance_cache=True)
    return fsspec.filesystem(request.param, fs=file_system, skip_instance_cache=True)


def write_contents(file_system, path, contents):
    with file_system.open(path, "wb") as file:
        file.write(contents)


def test_transaction_of_a_wrapper_stores_only_after_success(file_system, wrapper, path):
    with pytest.raises(KeyError), wrapper.transaction:
        write_contents(wrapper, path, b"failed")
        raise KeyError
    assert file_system.cat(path) == b"old"
    wrapper.start_transaction()
    write_contents(wrapper, path, b"new")
    assert file_system.cat(path) == b"old"
    wrapper.end_transaction()
    assert file_system.cat(path) == b"new"
    with pytest.raises((NotADirectoryError, FileExistsError)), wrapper.transaction:
        write_contents(wrapper, f"{path}/child", b"refused")
    write_contents(wrapper, path, b"after the failed commit")
    assert file_system.cat(path) == b"after the failed commit"


def test_transaction_of_a_wrapper_publishes_no_open_file(file_system, wrapper, path):
    with contextlib.suppress(OSError), wrapper.transaction:
        file = wrapper.open(path, "w")
        file.write("buffered")
    assert file_system.cat(path) == b"old"


def test_rollback_of_a_wrapper_keeps_a_moved_file(file_system, wrapper, path):
    with pytest.raises(KeyError), wrapper.transaction:
        wrapper.mv(path, f"{path}-moved")
        raise KeyError
    assert file_system.cat(f"{path}-moved") == b"old"


def test_wrapper_refuses_to_move_an_uncommitted_file(file_system, wrapper, path):
    with wrapper.transaction:
        write_contents(wrapper, path, b"new")
        with pytest.raises(OSError, match="only after its transaction"):
            wrapper.mv(path, f"{path}-moved")
    assert file_system.cat(path) == b"new"


def test_wrapper_of_another_file_system_keeps_its_transaction(tmp_path):
    wrapper = DirFileSystem(str(tmp_path), fsspec.filesystem("file"))
    assert wrapper.transaction.fs is wrapper


def test_second_wrapper_cannot_restart_the_transaction_of_the_first(file_system, directory, path):
    first, second = DirFileSystem(directory, file_system), DirFileSystem("/", file_system)
    first.start_transaction()
    write_contents(first, "file", b"new")
    for other in (second, file_system):
        with pytest.raises(OSError, match="another file system"):
            other.start_transaction()
    first.end_transaction()
    assert file_system.cat(path) == b"new"


def test_transaction_of_a_wrapper_tracks_an_open_file(file_system, wrapper, path):
    with pytest.raises(KeyError), wrapper.transaction:
        file = wrapper.open(path, "wb")
        file.write(b"partial")
        raise KeyError
    with pytest.raises(OSError, match="transaction has failed"):
        file.close()
    with pytest.raises(OSError, match="still open"), wrapper.transaction:
        wrapper.open(path, "wb").write(b"partial")
    assert file_system.cat(path) == b"old"


@pytest.mark.parametrize("mode, data", [("wb", b"partial"), ("w", "partial")])
def test_transaction_of_a_wrapper_omits_a_failed_block(file_system, wrapper, path, mode, data):
    with wrapper.transaction, contextlib.suppress(KeyError), wrapper.open(path, mode) as file:
        file.write(data)
        raise KeyError
    assert file_system.cat(path) == b"old"


def test_cache_keeps_no_copy_of_a_failed_write(file_system, path):
    cache = fsspec.filesystem("simplecache", fs=file_system, skip_instance_cache=True)
    with pytest.raises(KeyError), file_system.transaction:
        write_contents(cache, path, b"discarded")
        raise KeyError
    assert cache.cat(path) == b"old"
    with pytest.raises(KeyError), cache.open(path, "wb") as file:
        file.write(b"partial")
        raise KeyError
    assert cache.cat(path) == b"old"


def test_transaction_commits_the_compressed_file_of_a_finished_task(file_system, path):
    async def write_file():
        with gzip.open(file_system.open(path, "wb"), "wb") as file:
            file.write(b"new")

    async def run_transaction():
        with file_system.transaction:
            await asyncio.gather(write_file())

    asyncio.run(run_transaction())
    assert gzip.decompress(file_system.cat(path)) == b"new"


def test_block_of_a_wrapper_restarts_its_own_transaction(file_system, wrapper, path):
    with wrapper.start_transaction():
        write_contents(wrapper, path, b"first")
    assert file_system.cat(path) == b"first"
    wrapper.start_transaction()
    with wrapper.transaction:
        write_contents(wrapper, path, b"second")
    assert file_system.cat(path) == b"second"
    file_system.pipe(path, b"third")
    assert file_system.cat(path) == b"third"
