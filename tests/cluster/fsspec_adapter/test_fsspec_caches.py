"""A failed write through simplecache or filecache affects neither the file nor other writes."""

import contextlib
import gc
import gzip
import os
import pickle
import zipfile
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import fsspec
import pytest
from fsspec.implementations import cached

import ridgeway
from test_fsspec_transactions import write_contents
from test_fsspec_writer_owners import run_program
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


def test_second_writer_does_not_affect_an_open_file(file_system, cache, path):
    with cache.transaction, cache.open(path, "wb") as file:
        file.write(b"new")
        file.flush()
        with pytest.raises(OSError, match="after its transaction"):
            cache.open(path, "ab")
        with pytest.raises(KeyError), cache.open(path, "wb"):
            raise KeyError
        assert cache.cat(path) == b"old"
    assert (file_system.cat(path), cache.cat(path)) == (b"new", b"new")


def test_failed_inner_transaction_keeps_earlier_appends(file_system, cache, path):
    with file_system.transaction:
        for record in (b"1", b"2", b"3"):
            with contextlib.suppress(KeyError), cache.transaction:
                with cache.open(path, "ab") as file:
                    file.write(record)
                if record == b"2":
                    raise KeyError
    assert file_system.cat(path) == b"old13"


def test_append_to_an_uncommitted_direct_write_is_refused(file_system, cache, path):
    with file_system.transaction:
        write_contents(file_system, path, b"new")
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


def test_transaction_accepts_a_closed_compressor(file_system, cache, path):
    with cache.transaction, gzip.open(cache.open(path, "wb"), "wb") as file:
        file.write(b"new")
    assert gzip.decompress(file_system.cat(path)) == b"new"


def test_text_block_can_outlive_the_transaction(file_system, cache, path):
    with contextlib.ExitStack() as stack, cache.transaction:
        stack.enter_context(cache.open(path, "w")).write("new")
    assert file_system.cat(path) == b"new"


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


def test_unclosed_text_file_is_stored(file_system, cache, path):
    with pytest.warns(RuntimeWarning, match="was not closed"):
        cache.open(path, "w").write("new")
        gc.collect()
    assert (file_system.cat(path), cache.cat(path)) == (b"new", b"new")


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
    create_file = file_system.client.create

    def write_in_thread_and_fail(target, *arguments, **options):
        if target == path:
            return create_file(target, *arguments, **options)
        with ThreadPoolExecutor(1) as executor:
            executor.submit(write_contents, file_system, path, b"new").result()
        raise PermissionError

    cache = create_cache("simplecache", file_system)
    with mock.patch.object(file_system.client, "create", write_in_thread_and_fail):
        with pytest.raises(PermissionError), cache.transaction:
            write_contents(cache, path + "-cached", b"refused")
    assert file_system.cat(path) == b"new"


@pytest.mark.parametrize("mode", ["ab", "a"])
def test_open_files_uploads_only_the_complete_file(file_system, cache, path, mode):
    version = file_system.info(path)["version"]
    open_file = fsspec.core.OpenFile(cache, path, mode=mode)
    with fsspec.core.OpenFiles([open_file], mode=mode, fs=cache) as (file,):
        file.write(b"1" if "b" in mode else "1")
    assert (file_system.cat(path), file_system.info(path)["version"]) == (b"old1", version + 1)


@pytest.mark.parametrize("mode", ["ab", "r+b"])
def test_update_of_a_file_that_changed_meanwhile_raises(file_system, cache, path, mode):
    with pytest.raises(ridgeway.VersionMismatchError), cache.open(path, mode) as file:
        file.write(b"1")
        file_system.pipe(path, b"new")
    assert (file_system.cat(path), cache.cat(path)) == (b"new", b"new")


def test_second_append_of_a_transaction_is_conditional(file_system, cache, path):
    client = file_system.client
    update_file = client.update

    def update_and_truncate(*arguments, **options):
        entry = update_file(*arguments, **options)
        update_file(path, size=1)
        return entry

    with mock.patch.object(client, "update", update_and_truncate):
        with pytest.raises(ridgeway.VersionMismatchError), cache.transaction:
            for _ in range(2):
                with cache.open(path, "ab") as file:
                    file.write(b"1")
    assert (file_system.cat(path), cache.cat(path)) == (b"o", b"o")


@pytest.mark.parametrize("protocol", ["filecache", "simplecache"])
@pytest.mark.parametrize("method_name, compression", [
    ("cat", None), ("cat_file", None), ("cat_file", "gzip")])
def test_cache_keeps_no_partial_download(file_system, path, protocol, method_name, compression):
    file_system.pipe(path, gzip.compress(b"new") if compression else b"new")
    read_file = getattr(create_cache(protocol, file_system, compression=compression), method_name)
    with mock.patch.object(file_system.object_store, "read_range", side_effect=TimeoutError):
        with pytest.raises(TimeoutError):
            read_file(path)
    assert read_file(path) == b"new"


def test_reader_does_not_see_a_download_in_progress(file_system, cache, path):
    store = file_system.object_store
    read_range = store.read_range
    concurrent_results = []

    def read_concurrently(*arguments):
        with mock.patch.object(store, "read_range", read_range):
            concurrent_results.append(cache.cat(path))
        return read_range(*arguments)

    with mock.patch.object(store, "read_range", read_concurrently):
        assert cache.cat(path) == b"old"
    assert concurrent_results == [b"old"]


def test_download_does_not_hide_a_concurrent_write(file_system, cache, path):
    read_range = file_system.object_store.read_range

    def read_and_overwrite(*arguments):
        if (data := read_range(*arguments)) == b"old":
            write_contents(cache, path, b"new")
        return data

    with mock.patch.object(file_system.object_store, "read_range", read_and_overwrite):
        cache.cat(path)
    assert cache.cat(path) == b"new"


@requires_write_cache
def test_last_download_attempt_keeps_a_newer_copy(file_system, path):
    cache = create_cache("simplecache", file_system)
    read_range = file_system.object_store.read_range

    def read_and_overwrite(*arguments):
        data = read_range(*arguments)
        write_contents(cache, path, data + b"1")
        return data

    with mock.patch.object(file_system.object_store, "read_range", read_and_overwrite):
        cache.cat(path)
    assert cache.cat(path) == file_system.cat(path)


def test_download_keeps_the_copy_of_a_shared_directory(file_system, path, tmp_path):
    first, second = (create_cache("filecache", file_system, cache_storage=str(tmp_path / "cache"),
                                  same_names=True) for _ in range(2))
    first.cat(path)
    with mock.patch.object(file_system.object_store, "read_range",
                           lambda *_: (tmp_path / "cache" / "file").read_bytes()):
        assert second.cat(path) == b"old"


def test_failed_cat_validates_no_old_copy(file_system, path):
    cache = create_cache("filecache", file_system, check_files=True)
    paths = [path, f"{path}-second"]
    file_system.pipe(paths[1], b"old")
    cache.cat(paths)
    file_system.pipe(dict.fromkeys(paths, b"new"))
    with mock.patch.object(file_system.object_store, "read_range", side_effect=TimeoutError):
        with pytest.raises(TimeoutError):
            cache.cat(paths)
    assert cache.cat(paths) == dict.fromkeys(paths, b"new")


@pytest.mark.skipif(hasattr(cached, "WriteCachedTransaction"),
                    reason="this fsspec keeps open files in the cache's directory")
def test_clear_cache_keeps_an_open_writer(file_system, cache, path):
    with cache.open(path, "wb") as file:
        file.write(b"new")
        cache.clear_cache()
    assert file_system.cat(path) == b"new"


def test_get_of_a_cache_writes_through_a_symbolic_link(cache, path, tmp_path):
    (tmp_path / "link").symlink_to(tmp_path / "target")
    cache.get(path, str(tmp_path / "link"))
    assert (tmp_path / "target").read_bytes() == b"old"


@pytest.mark.parametrize("suffix, expected", [("", b"oldnew"), ("-missing", b"new")])
def test_touch_keeps_an_uncommitted_append(file_system, cache, path, suffix, expected):
    with cache.transaction:
        with cache.open(path + suffix, "ab") as file:
            file.write(b"new")
        cache.touch(path + suffix, truncate=False)
    assert file_system.cat(path + suffix) == expected


def test_exclusive_pipe_file_keeps_an_existing_file(file_system, cache, path):
    with pytest.raises(FileExistsError):
        cache.pipe_file(path, b"new", mode="create")
    assert file_system.cat(path) == b"old"


def test_writer_supports_its_descriptor_and_its_local_path(file_system, cache, path):
    with cache.open(path, "w+b") as file:
        os.write(file.fileno(), b"first\n")
        with open(file.name, "ab") as local_file:
            local_file.write(b"second")
        file.seek(0)
        assert list(file) == [b"first\n", b"second"]
        with pytest.raises(TypeError, match="cannot pickle the open writer"):
            pickle.dumps(file)
    assert file_system.cat(path) == b"first\nsecond"


def test_zip_archive_can_be_extended_in_place(file_system, cache, path):
    for name, mode in [("first", "w+b"), ("second", "r+b")]:
        with cache.open(path, mode) as file, zipfile.ZipFile(file, "a") as archive:
            archive.writestr(name, b"new")
    assert zipfile.ZipFile(file_system.open(path)).namelist() == ["first", "second"]


def test_zip_file_system_cannot_append_to_an_unreadable_archive(file_system, cache, path):
    with pytest.raises(ValueError, match="needs a file in mode"):
        fsspec.filesystem("zip", fo=fsspec.core.OpenFile(cache, path, "ab"), mode="a")
    assert file_system.cat(path) == b"old"


@pytest.mark.parametrize("protocol", ["filecache", "simplecache"])
def test_write_refreshes_a_copy_that_has_the_name_of_its_file(file_system, path, protocol):
    cache = create_cache(protocol, file_system, same_names=True)
    assert cache.cat(path) == b"old"
    write_contents(cache, path, b"new")
    assert cache.cat(path) == b"new"


@requires_write_cache
def test_simplecache_lists_the_files_of_its_transaction(file_system, directory):
    cache = create_cache("simplecache", file_system)
    path = f"{directory}/file"
    with cache.transaction:
        cache.pipe(path, b"new")
        assert cache.ls(directory) == [{"name": path, "size": 3, "type": "file"}]
        assert (cache.info(path)["size"], file_system.exists(path)) == (3, False)
    assert cache.ls(directory) == file_system.ls(directory)


def test_forked_child_does_not_flush_the_staging_file(file_system, path, tmp_path):
    run_program(file_system, path, f"""
import fsspec, os
cache = fsspec.filesystem("simplecache", fs=file_system, cache_storage={str(tmp_path)!r})
with cache.open(path, "wb") as file:
    file.write(b"new")
    if os.fork() == 0:
        sys.exit()
    os.wait()
""")
    assert file_system.cat(path) == b"new"
