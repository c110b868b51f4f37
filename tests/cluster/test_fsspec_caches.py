"""A failed write through simplecache or filecache affects neither the file nor other writes."""

import contextlib
import gc
import gzip
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import fsspec
import pytest
from fsspec.implementations import cached

from expected_failure import convert_setup_assertions
from test_fsspec_transactions import write_contents
from test_fsspec_writers import file_system, path

__all__ = ["file_system", "path"]  # Fixtures.

requires_write_cache = pytest.mark.skipif(not hasattr(cached, "WriteCachedTransaction"),
                                          reason="this fsspec does not cache written files")


def create_cache(protocol, file_system, **options):
    return fsspec.filesystem(protocol, fs=file_system, skip_instance_cache=True, **options)


@pytest.fixture(params=["filecache", "simplecache"])
def cache(request, file_system, tmp_path_factory):
    return create_cache(request.param, file_system,
                        cache_storage=str(tmp_path_factory.mktemp("cache")))


@requires_write_cache
@pytest.mark.parametrize("rolls_back_first", [True, False])
def test_simplecache_transaction_ignores_the_rollback_of_another_thread(file_system, path,
                                                                        rolls_back_first):
    cache = create_cache("simplecache", file_system)
    with ThreadPoolExecutor(1) as executor:
        with cache.transaction:
            transaction = executor.submit(file_system.start_transaction).result()
            write_contents(cache, path, b"new")
            if rolls_back_first:
                executor.submit(transaction.complete, False).result()
        if not rolls_back_first:
            executor.submit(transaction.complete, False).result()
    assert file_system.cat(path) == b"new"


def test_outer_rollback_discards_the_transaction_of_a_cache(file_system, cache, path):
    with pytest.raises(KeyError), file_system.transaction:
        with cache.transaction:
            write_contents(cache, path, b"first")
            write_contents(cache, path, b"second")
        raise KeyError
    assert (file_system.cat(path), cache.cat(path)) == (b"old", b"old")


@requires_write_cache
@pytest.mark.parametrize("failed_mode", ["ab", "wb"])
@pytest.mark.parametrize("is_nested", [False, True])
def test_failed_write_keeps_earlier_appends(file_system, cache, path, failed_mode, is_nested):
    with cache.transaction:
        with cache.open(path, "ab") as file:
            file.write(b"1")
        if is_nested and not isinstance(cache, cached.SimpleCacheFileSystem):
            with pytest.raises(KeyError), cache.transaction:
                with cache.open(path, failed_mode) as file:
                    file.write(b"2")
                raise KeyError
        else:
            with pytest.raises(KeyError), cache.open(path, failed_mode) as file:
                file.write(b"2")
                raise KeyError
        with cache.open(path, "ab") as file:
            file.write(b"3")
    assert (file_system.cat(path), cache.cat(path)) == (b"old13", b"old13")


@requires_write_cache
def test_transaction_refuses_two_open_writers_of_one_local_file(file_system, cache, path):
    with cache.transaction, cache.open(path, "wb") as file:
        file.write(b"new")
        with pytest.raises(OSError, match="already open"):
            cache.open(path, "wb")
    assert file_system.cat(path) == b"new"


@requires_write_cache
def test_failed_inner_transaction_keeps_earlier_appends(file_system, cache, path):
    with file_system.transaction:
        for record in (b"1", b"2", b"3"):
            with contextlib.suppress(KeyError), cache.transaction:
                with cache.open(path, "ab") as file:
                    file.write(record)
                if record == b"2":
                    raise KeyError
    assert file_system.cat(path) == b"old13"


@requires_write_cache
@pytest.mark.parametrize("protocol, writes_through_cache", [
    ("filecache", True), ("filecache", False), ("simplecache", False)])
def test_append_to_an_outdated_local_file_is_refused(file_system, path, protocol,
                                                     writes_through_cache):
    cache = create_cache(protocol, file_system)
    with file_system.transaction:
        write_contents(cache if writes_through_cache else file_system, path, b"new")
        with pytest.raises(OSError, match="after its transaction"):
            cache.open(path, "ab").close()
    assert (file_system.cat(path), cache.cat(path)) == (b"new", b"new")


@pytest.mark.parametrize("write_count", [1, 2])
def test_cache_keeps_no_copy_after_a_failed_commit(file_system, cache, path, write_count):
    assert cache.cat(path) == b"old"
    with mock.patch.object(type(file_system.client), "create", side_effect=PermissionError):
        with pytest.raises(PermissionError), cache.transaction:
            for _ in range(write_count):
                write_contents(cache, path, b"refused")
    assert cache.cat(path) == b"old"


@pytest.mark.parametrize("open_file", [lambda cache, *arguments: cache.open(*arguments),
                                       fsspec.core.OpenFile])
def test_filecache_stores_a_file_whose_block_outlives_the_transaction(file_system, path, open_file):
    cache = create_cache("filecache", file_system)
    with contextlib.ExitStack() as stack:
        with cache.transaction:
            stack.enter_context(open_file(cache, path, "wb")).write(b"new")
        assert file_system.cat(path) == b"old"
    assert file_system.cat(path) == b"new"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the transaction raises EBUSY")
@pytest.mark.parametrize("is_text", [False, True])
def test_filecache_transaction_accepts_a_closed_compressor_or_a_text_block(request, is_text):
    with convert_setup_assertions():
        file_system, path = map(request.getfixturevalue, ["file_system", "path"])
    cache = create_cache("filecache", file_system)
    with contextlib.suppress(OSError), contextlib.ExitStack() as stack, cache.transaction:
        if is_text:
            stack.enter_context(cache.open(path, "w"))
        else:
            gzip.open(cache.open(path, "wb"), "wb").close()
    assert file_system.cat(path) != b"old"


def test_failed_closing_block_keeps_the_former_file(file_system, cache, path):
    with pytest.raises(KeyError), contextlib.closing(cache.open(path, "wb")) as file:
        file.write(b"partial")
        raise KeyError
    assert (file_system.cat(path), cache.cat(path)) == (b"old", b"old")


def test_callback_of_a_failed_block_can_write_a_file(file_system, cache, path):
    def write_file():
        with contextlib.closing(cache.open(path, "wb")) as file:
            file.write(b"new")

    with pytest.raises(KeyError), contextlib.ExitStack() as stack:
        stack.callback(write_file)
        raise KeyError
    assert file_system.cat(path) == b"new"


def test_unclosed_text_file_keeps_the_former_file(file_system, cache, path):
    with pytest.warns(RuntimeWarning, match="was not closed"):
        cache.open(path, "w").write("partial")
        gc.collect()
    assert (file_system.cat(path), cache.cat(path)) == (b"old", b"old")


def test_finalizer_of_an_owner_in_a_cycle_can_close_a_text_file(file_system, cache, path):
    class Owner:
        def __del__(self):
            self.file.close()

    file = cache.open(path, "w")
    file.write("new")
    owner = Owner()
    owner.file, owner.cycle = file, owner
    del file, owner
    gc.collect()
    assert file_system.cat(path) == b"new"


@requires_write_cache
@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("fails", [False, True])
def test_block_of_a_cached_zip_member_decides_on_the_archive(file_system, path, fails):
    with contextlib.suppress(KeyError):
        with fsspec.open(f"zip://member::simplecache::ridgeway://{path}", "wb", zip={"mode": "w"},
                         ridgeway=file_system.storage_options) as file:
            file.write(b"new")
            if fails:
                raise KeyError
    del file
    gc.collect()
    assert file_system.cat(path).startswith(b"old" if fails else b"PK")


@pytest.mark.parametrize("opens_many", [False, True])
def test_append_keeps_the_former_contents(file_system, cache, path, opens_many):
    paths = [path, path + "-new"]
    if not isinstance(cache, cached.SimpleCacheFileSystem):
        file_system.pipe(paths[1], b"")  # filecache raises TypeError for a missing file.
    with contextlib.ExitStack() as stack:
        open_files = [fsspec.core.OpenFile(cache, each, mode="ab") for each in paths]
        for file in (stack.enter_context(fsspec.core.OpenFiles(open_files, mode="ab", fs=cache))
                     if opens_many else map(stack.enter_context, open_files)):
            file.write(b"1")
    assert [file_system.cat(each) for each in paths] == [b"old1", b"1"]


@requires_write_cache
def test_failed_simplecache_commit_keeps_the_write_of_another_thread(file_system, path):
    def write_in_thread_and_fail(*arguments, **options):
        with ThreadPoolExecutor(1) as executor:
            executor.submit(write_contents, file_system, path, b"new").result()
        raise PermissionError

    cache = create_cache("simplecache", file_system)
    with mock.patch.object(type(file_system), "put", write_in_thread_and_fail):
        with pytest.raises(PermissionError), cache.transaction:
            write_contents(cache, path + "-cached", b"refused")
    assert file_system.cat(path) == b"new"


@pytest.mark.parametrize("mode", ["ab", "a"])
def test_open_files_uploads_only_the_complete_file(file_system, cache, path, mode):
    client_type = type(file_system.client)
    open_file = fsspec.core.OpenFile(cache, path, mode=mode)
    with mock.patch.object(client_type, "create", wraps=file_system.client.create) as create:
        with fsspec.core.OpenFiles([open_file], mode=mode, fs=cache) as (file,):
            file.write(b"1" if "b" in mode else "1")
    assert (file_system.cat(path), create.call_count) == (b"old1", 1)
