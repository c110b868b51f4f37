"""A reader of blockcache, or with cache_type="mmap", returns only the bytes of its version."""

import gc
import gzip
import pickle
import weakref
from unittest import mock

import fsspec
import pytest
from fsspec.implementations.dirfs import DirFileSystem

from test_fsspec_caches import create_cache
from test_fsspec_writers import file_system, path

__all__ = ["file_system", "path"]  # Fixtures.

BLOCK_BYTES = 16
FIRST_CONTENTS = bytes(range(1, 101))
SECOND_CONTENTS = bytes(range(101, 201))


@pytest.fixture
def cache(file_system, path, tmp_path):
    file_system.pipe(path, FIRST_CONTENTS)
    return create_cache("blockcache", file_system, cache_storage=str(tmp_path / "cache"))


def fail_read(file_system, reader, error_type=TimeoutError):
    with (mock.patch.object(file_system.object_store, "read_range", side_effect=error_type),
          pytest.raises(error_type)):
        reader.read()


@pytest.mark.parametrize("error_type", [TimeoutError, KeyboardInterrupt])
@pytest.mark.parametrize("cache_type", [None, "mmap"], ids=["blockcache", "mmap"])
def test_read_after_a_failed_read_returns_the_contents(file_system, cache, path, cache_type,
                                                       error_type):
    with (file_system.open(path, block_size=BLOCK_BYTES, cache_type=cache_type) if cache_type
          else cache.open(path, block_size=BLOCK_BYTES)) as reader:
        header = reader.read(1)
        fail_read(file_system, reader, error_type)
        assert header + reader.read() == FIRST_CONTENTS


def test_failed_read_does_not_affect_another_instance(file_system, cache, path):
    with cache.open(path) as reader:
        fail_read(file_system, reader, KeyboardInterrupt)
    other_cache = create_cache("blockcache", file_system, cache_storage=cache.storage,
                               check_files=True)
    assert other_cache.cat(path) == FIRST_CONTENTS


@pytest.mark.parametrize("has_directory_layer", [False, True])
def test_reader_keeps_its_version(file_system, cache, directory, path, has_directory_layer):
    cached_path = path
    if has_directory_layer:
        cache = create_cache("blockcache", DirFileSystem(directory, file_system))
        cached_path = "file"
    with cache.open(cached_path, block_size=BLOCK_BYTES) as reader:
        header = reader.read(1)
        file_system.pipe(path, SECOND_CONTENTS)
        assert header + reader.read() == FIRST_CONTENTS


def test_readers_of_two_versions_share_no_block(file_system, cache, path):
    with cache.open(path, block_size=BLOCK_BYTES) as first_reader:
        header = first_reader.read(1)
        file_system.pipe(path, SECOND_CONTENTS)
        with cache.open(path, block_size=BLOCK_BYTES) as second_reader:
            assert second_reader.read() == SECOND_CONTENTS
        assert header + first_reader.read() == FIRST_CONTENTS


def test_reader_fetches_each_block_once(file_system, cache, path):
    store = file_system.object_store
    with (cache.open(path, block_size=BLOCK_BYTES) as reader,
          mock.patch.object(store, "read_range", wraps=store.read_range) as read_range):
        for offset in [0, 90, 1, 91]:
            reader.seek(offset)
            assert reader.read(1) == FIRST_CONTENTS[offset:offset + 1]
    assert read_range.call_count == 2


def test_unclosed_reader_frees_its_blocks_without_the_cyclic_collector(cache, path):
    gc.disable()
    try:
        reader = cache.open(path)
        assert reader.read() == FIRST_CONTENTS
        block_cache = weakref.ref(reader.cache)
        del reader
        assert block_cache() is None
    finally:
        gc.enable()


def test_pickled_reader_keeps_its_version_and_offset(file_system, cache, path):
    with cache.open(path, block_size=BLOCK_BYTES) as reader:
        header = reader.read(1)
        pickled_reader = pickle.dumps(reader)
    file_system.pipe(path, SECOND_CONTENTS)
    assert header + pickle.loads(pickled_reader).read() == FIRST_CONTENTS


@pytest.mark.parametrize("compression", [None, "gzip"])
@pytest.mark.parametrize("text", ["", "line\n"])
def test_chained_url_reads_text(cluster, file_system, path, tmp_path, compression, text):
    file_system.pipe(path, gzip.compress(text.encode()) if compression else text.encode())
    with fsspec.open(f"blockcache::ridgeway://{path}", "r",
                     blockcache={"compression": compression},
                     ridgeway={"config": cluster.config_path,
                               "object_store": tmp_path / "objects"}) as reader:
        assert reader.read() == text
