"""An unclosed writer takes effect as if at its `open`, so its late finalizer undoes nothing."""

import sys
from unittest import mock

import fsspec
import pytest

from test_fsspec_writer_owners import run_program
from test_fsspec_writers import file_system, path

__all__ = ["file_system", "path"]  # Fixtures.

pytestmark = pytest.mark.filterwarnings("ignore:.*was not closed")


def open_and_write(file_system, path, mode, data):
    file = file_system.open(path, mode)
    file.write(data)
    file.flush()
    return file


def read_tree(file_system, directory):
    return {name[len(directory) + 1:]: file_system.cat(name)
            for name in file_system.find(directory)}


@pytest.mark.parametrize("mode", ["wb", "ab"])
@pytest.mark.parametrize("name", ["file", "new"])
def test_newer_file_of_another_process_stays(file_system, directory, path, mode, name):
    path = f"{directory}/{name}"
    file = open_and_write(file_system, path, mode, b"stale")
    run_program(file_system, path, "file_system.pipe(path, b'final')")
    file_system.open(path, "wb").discard()  # Its lookup must not count for the earlier writer.
    with mock.patch.object(sys, "unraisablehook"):
        del file
    assert file_system.cat(path) == b"final"
    (sibling_contents,) = file_system.cat(f"{path}.unclosed-*").values()
    assert sibling_contents.endswith(b"stale")


def test_file_that_is_renamed_to_the_path_stays(file_system, directory, path):
    file = open_and_write(file_system, path, "wb", b"stale")
    file_system.pipe(f"{path}.tmp", b"final")
    file_system.mv(f"{path}.tmp", path)
    del file
    assert read_tree(file_system, directory) == {"file": b"final"}


@pytest.mark.parametrize("remove_file", [
    lambda file_system, path: file_system.rm(path),
    lambda file_system, path: file_system.rm_file(path),
    lambda file_system, path: file_system.rm(path.rpartition("/")[0], recursive=True)])
def test_removed_file_does_not_reappear(file_system, directory, path, remove_file):
    file = open_and_write(file_system, path, "wb", b"stale")
    remove_file(file_system, path)
    del file
    assert read_tree(file_system, directory) == {}


def test_writer_follows_its_renamed_directory(file_system, directory):
    file_system.mkdir(f"{directory}/tmp")
    files = [open_and_write(file_system, f"{directory}/{name}", "wb", b"new")
             for name in ("tmp/file", "tmp2")]
    file_system.mv(f"{directory}/tmp", f"{directory}/final", recursive=True)
    del files
    assert read_tree(file_system, directory) == {"final/file": b"new", "tmp2": b"new"}


@pytest.mark.parametrize("is_cached", [False, True])
@pytest.mark.parametrize("name, mode, expected", [
    ("file", "wb", b"header,rows"), ("file", "ab", b"oldheader,rows"),
    ("new", "xb", b"header,rows")])
def test_later_append_stays(file_system, directory, path, is_cached, name, mode, expected):
    path = f"{directory}/{name}"
    opener = fsspec.filesystem("simplecache", fs=file_system) if is_cached else file_system
    file = open_and_write(opener, path, mode, b"header,")
    open_and_write(opener, path, "ab", b"rows").close()
    del file
    with opener.open(path) as reader:
        assert (reader.read(), file_system.cat(path)) == (expected, expected)


@pytest.mark.parametrize("finalizer_order", ["012", "021", "102", "120", "201", "210"])
@pytest.mark.parametrize("modes, expected", [("aaa", b"old012"), ("waa", b"012"), ("awa", b"12")])
def test_order_of_finalizers_has_no_effect(file_system, directory, path, finalizer_order, modes,
                                           expected):
    files = {index: open_and_write(file_system, path, mode, index)
             for index, mode in zip("012", modes)}
    for index in finalizer_order:
        del files[index]
    assert read_tree(file_system, directory) == {"file": expected}


@pytest.mark.parametrize("name", ["file", "new"])
def test_touch_does_not_supersede_a_writer(file_system, directory, path, name):
    file = open_and_write(file_system, f"{directory}/{name}", "wb", b"new")
    file_system.touch(f"{directory}/{name}", truncate=False)
    del file
    assert file_system.cat(f"{directory}/{name}") == b"new"


def test_write_after_an_overwrite_is_kept(file_system, directory, path):
    file = file_system.open(path, "wb")
    file_system.pipe(path, b"closed")
    file.write(b"later")
    with mock.patch.object(sys, "unraisablehook"):
        del file
    assert list(read_tree(file_system, directory).values()) == [b"closed", b"later"]


def test_interrupted_open_stores_nothing(file_system, directory):
    with (mock.patch("ridgeway._writers.WriteOrder", side_effect=KeyboardInterrupt),
          pytest.raises(KeyboardInterrupt)):
        file_system.open(f"{directory}/new", "wb")
    assert read_tree(file_system, directory) == {}


@pytest.mark.parametrize("last_data, expected", [
    (b"", [b"closed", b"unclosed"]), (b"!", [b"unclosed!"])])
def test_closed_file_of_an_earlier_writer_stays_if_it_is_newer(file_system, directory, path,
                                                               last_data, expected):
    with file_system.open(path, "wb") as earlier_file:
        file = open_and_write(file_system, path, "wb", b"unclosed")
        earlier_file.write(b"closed")
    file.write(last_data)
    with mock.patch.object(sys, "unraisablehook"):
        del file
    assert list(read_tree(file_system, directory).values()) == expected
