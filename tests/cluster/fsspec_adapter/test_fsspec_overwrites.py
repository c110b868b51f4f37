"""An overwrite keeps the attributes that the file has at its commit, but not its layout."""

import gc
from concurrent.futures import ThreadPoolExecutor

import fsspec
import pytest

from test_fsspec_writers import count_objects, file_system, path

__all__ = ["file_system", "path"]  # Fixtures.

pytestmark = pytest.mark.filterwarnings("ignore:.*was not closed",
                                        "ignore::pytest.PytestUnraisableExceptionWarning")

ATTRIBUTES = {"mode": 0o600, "uid": 1234, "gid": 56, "user_attributes": {"license": b"internal"}}


def get_attributes(file_system, path):
    entry = file_system.client.lookup(path)
    return {name: getattr(entry, name) for name in ATTRIBUTES}


@pytest.mark.parametrize("is_changed_after_open", [False, True])
@pytest.mark.parametrize("ending", ["close", "finalizer", "transaction", "cache"])
def test_overwrite_keeps_the_attributes(file_system, path, tmp_path, ending, is_changed_after_open):
    def change_attributes():
        file_system.client.update(path, layout="copies", **ATTRIBUTES)

    with file_system.open(path, "wb") as former_file:  # This process still knows that entry.
        former_file.write(b"old")
    if not is_changed_after_open:
        change_attributes()
    if ending == "transaction":
        file_system.start_transaction()
    cache = fsspec.filesystem("simplecache", fs=file_system, cache_storage=str(tmp_path / "cache"))
    file = (cache if ending == "cache" else file_system).open(path, "wb")
    file.write(b"new")
    if ending not in ("finalizer", "transaction") and is_changed_after_open:
        change_attributes()
    if ending != "finalizer":
        file.close()
    if ending in ("finalizer", "transaction") and is_changed_after_open:
        change_attributes()
    if ending == "transaction":
        file_system.end_transaction()
    del file
    gc.collect()
    assert get_attributes(file_system, path) == ATTRIBUTES
    assert (file_system.cat(path), file_system.client.lookup(path).layout) == (b"new", None)


def test_overwrite_keeps_the_attributes_of_a_file_that_is_newer_than_its_open(file_system, path):
    file_system.rm(path)
    with file_system.open(path, "wb") as file:
        file.write(b"new")
        file_system.client.create(path, **ATTRIBUTES)
    assert (file_system.cat(path), get_attributes(file_system, path)) == (b"new", ATTRIBUTES)


def test_removed_file_passes_nothing_on(file_system, path):
    file_system.chmod(path, 0o600)
    with file_system.open(path, "wb") as file:
        file.write(b"new")
        file_system.client.delete(path)
    assert (file_system.cat(path), file_system.client.lookup(path).mode) == (b"new", None)


def test_concurrent_overwrites_all_succeed(file_system, path, tmp_path):
    file_system.client.update(path, **ATTRIBUTES)
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda index: file_system.pipe(path, b"%d" % index), range(80)))
    assert get_attributes(file_system, path) == ATTRIBUTES
    assert count_objects(tmp_path) == 81


def test_copies_of_an_unclosed_writer_are_as_private_as_the_file(file_system, directory, path):
    file_system.client.update(path, **ATTRIBUTES)
    file_system.open(path, "wb").write(b"new")
    (tree,) = (tree for tree in file_system.client.list_trash()
               if tree.path.startswith(f"{directory}/"))
    assert get_attributes(file_system, f"{tree.trash_path}/file") == ATTRIBUTES
    assert file_system.cat(f"{tree.trash_path}/file") == b"old"

    stale_file = file_system.open(path, "wb")
    stale_file.write(b"stale")
    file_system.client.update(path, size=1)
    del stale_file
    (sibling_path,) = file_system.glob(f"{path}.unclosed-*")
    assert get_attributes(file_system, sibling_path) == ATTRIBUTES
