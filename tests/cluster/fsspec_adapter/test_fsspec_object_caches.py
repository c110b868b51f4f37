"""A cache of objects never serves a partial download."""

from pathlib import Path
from unittest import mock

import pytest
from fsspec.implementations.local import LocalFileSystem

from ridgeway.object_store import FsspecObjectStore

DATA = b"0123456789"

pytestmark = pytest.mark.parametrize("protocol", ["simplecache", "filecache"])


@pytest.fixture
def location(tmp_path):
    location, writer = FsspecObjectStore(tmp_path / "objects").create_object()
    writer.write(DATA)
    writer.close()
    return location


def create_store(protocol, tmp_path):
    return FsspecObjectStore(f"{protocol}::file://{tmp_path}/objects",
                             **{protocol: {"cache_storage": str(tmp_path / "cache")}})


def test_reader_during_a_download_gets_all_bytes(protocol, tmp_path, location):
    results = []

    def download_with_concurrent_read(file_system, source, destination, **options):
        with open(destination, "wb", buffering=0) as file:
            file.write(DATA[:4])
            patch.stop()
            results.append(create_store(protocol, tmp_path).read_range(location, 0, len(DATA)))
            file.write(Path(source).read_bytes()[4:])

    patch = mock.patch.object(LocalFileSystem, "get_file", download_with_concurrent_read)
    patch.start()
    try:
        results.append(create_store(protocol, tmp_path).read_range(location, 0, len(DATA)))
    finally:
        patch.stop()
    assert results == [DATA, DATA]


def test_partial_copy_is_replaced(protocol, tmp_path, location):
    store = create_store(protocol, tmp_path)
    store.read_range(location, 0, 1)
    (copy_path,) = (path for path in (tmp_path / "cache").iterdir() if path.read_bytes() == DATA)
    copy_path.write_bytes(DATA[:4])
    assert store.read_range(location, 2, len(DATA)) == DATA[2:]


def test_cached_copy_needs_no_store(protocol, tmp_path, location):
    store = create_store(protocol, tmp_path)
    store.read_range(location, 0, 1)
    (tmp_path / "objects").rename(tmp_path / "moved")
    assert store.read_range(location, 0, len(DATA)) == DATA
