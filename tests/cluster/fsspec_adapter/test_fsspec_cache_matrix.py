"""Compares sequences of writes through fsspec's caches with a model of the file's contents."""

import contextlib
import gzip
import itertools

import fsspec
import pytest
from fsspec.core import OpenFile, OpenFiles
from fsspec.implementations.dirfs import DirFileSystem

from test_fsspec_writers import file_system

__all__ = ["file_system"]  # Fixtures.

# Each step is a mode of `open`, with "!" if its block fails, or a method that replaces the file.
SEQUENCES = ["a a", "w a", "a w", "a a! a", "w w!", "r+ a", "w r+! r+", "x", "mv a", "rm a",
             "rm r+ x"]


class BlockError(Exception):
    pass


@contextlib.contextmanager
def open_many(cache, path, mode, **options):
    with OpenFiles([OpenFile(cache, path, mode, **options)], mode=mode, fs=cache) as (file,):
        yield file


OPENERS = {
    "open": lambda cache, *arguments, **options: cache.open(*arguments, **options),
    "OpenFile": OpenFile,
    "OpenFile.open": lambda *arguments, **options: OpenFile(*arguments, **options).open(),
    "OpenFiles": open_many,
}


def create_chain(chain, file_system, storage_directory):
    for protocol in reversed(chain.split("::")):
        file_system = (DirFileSystem("/", file_system, skip_instance_cache=True)
                       if protocol == "dir" else
                       fsspec.filesystem(protocol, fs=file_system, skip_instance_cache=True,
                                         cache_storage=str(storage_directory / protocol)))
    return file_system


def read_contents(file_system, path, compression):
    with contextlib.suppress(FileNotFoundError), file_system.open(path) as file:
        return gzip.decompress(file.read()) if compression else file.read()


class FileModel:
    """None stands for a missing file."""

    def __init__(self, is_blockcache, compression, is_in_transaction):
        self.contents = self.committed_contents = b"old"
        self.is_blockcache = is_blockcache
        self.compression = compression
        self.is_in_transaction = is_in_transaction

    def get_expected_error(self, mode):
        if mode == "r+" and self.contents is None and not self.is_blockcache:
            return FileNotFoundError
        if mode == "r+" and (self.is_blockcache or self.compression):
            return ValueError
        if mode == "x" and self.contents is not None:
            return FileExistsError
        if mode == "a" and self.is_blockcache and self.contents != self.committed_contents:
            return OSError

    def apply_write(self, mode, data):
        former = self.contents or b""
        self.contents = {"a": former + data, "r+": data + former[len(data):]}.get(mode, data)
        if not self.is_in_transaction:
            self.committed_contents = self.contents


def run_step(cache, path, model, step, open_file, is_text, text):
    if step == "mv":
        cache.mv(f"{path}-source", path)
        model.contents = model.committed_contents = b"moved"
    elif step == "rm":
        cache.rm(path)
        model.contents = model.committed_contents = None
    else:
        mode = step.rstrip("!")
        error_type = model.get_expected_error(mode) or (BlockError if step != mode else None)
        with pytest.raises(error_type) if error_type else contextlib.nullcontext():
            with open_file(cache, path, mode + ("" if is_text else "b"),
                           compression=model.compression) as file:
                file.write(text if is_text else text.encode())
                if step != mode:
                    raise BlockError
        if error_type is None:
            model.apply_write(mode, text.encode())
            if not model.is_blockcache:
                assert read_contents(cache, path, model.compression) == model.contents, path


@pytest.mark.parametrize("wrapper", ["binary", "text", "gzip"])
@pytest.mark.parametrize("transaction", ["none", "commit", "rollback"])
@pytest.mark.parametrize("chain, opener", [
    *itertools.product(["simplecache", "filecache"], OPENERS),
    ("blockcache", "open"), ("dir::simplecache", "open"), ("filecache::dir::simplecache", "open")])
def test_stored_contents_equal_the_model(file_system, directory, tmp_path, chain, opener,
                                         transaction, wrapper, monkeypatch):
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path / "cache"))
    cache = create_chain(chain, file_system, tmp_path / "cache")
    compression, encode = ("gzip", gzip.compress) if wrapper == "gzip" else (None, bytes)
    for sequence in SEQUENCES:
        path = f"{directory}/{sequence}"
        model = FileModel(chain == "blockcache", compression, transaction != "none")
        file_system.pipe(path, encode(b"old"))
        if "mv" in sequence:
            file_system.pipe(f"{path}-source", encode(b"moved"))
        assert read_contents(cache, path, compression) == b"old"
        with contextlib.suppress(BlockError):
            with contextlib.nullcontext() if transaction == "none" else cache.transaction:
                for index, step in enumerate(sequence.split()):
                    run_step(cache, path, model, step, OPENERS[opener], wrapper == "text",
                             str(index))
                    assert (read_contents(file_system, path, compression)
                            == model.committed_contents), path
                if transaction == "rollback":
                    model.contents = model.committed_contents
                    raise BlockError
        assert read_contents(file_system, path, compression) == model.contents, path
        if chain != "blockcache" and not sequence.startswith(("mv", "rm")):
            assert read_contents(cache, path, compression) == model.contents, path
    assert not list((tmp_path / "cache").rglob("staging-*")), "a staging file was left behind"


@pytest.mark.parametrize("chain", [
    "simplecache", "filecache", "blockcache", "dir::filecache",
    pytest.param("filecache::simplecache", marks=pytest.mark.skipif(
        fsspec.__version__ < "2023", reason="this fsspec forwards no method through two caches"))])
def test_path_tests_of_a_cache_raise_for_a_missing_grant(cluster, file_system, directory, tmp_path,
                                                         chain):
    file_system.pipe({f"{directory}/granted/file": b"data", f"{directory}/other/file": b"data"})
    file_system.symlink("file", f"{directory}/granted/link")
    config_path = cluster.issue_config(tmp_path, "reader", "--read", f"{directory}/granted")
    restricted = type(file_system)(config_path, object_store=tmp_path / "objects")
    cache = create_chain(chain, restricted, tmp_path)
    prefix = directory[1:] if chain.startswith("dir") else directory
    tests = (cache.exists, cache.isfile, cache.isdir)
    for name, expected in [("", [True, False, True]), ("/file", [True, True, False]),
                           ("/link", [True, True, False]), ("/missing", [False, False, False]),
                           ("/file/child", [False, False, False])]:
        assert [test(f"{prefix}/granted{name}") for test in tests] == expected, name
    for test in tests:
        with pytest.raises(PermissionError):
            test(f"{prefix}/other/file")
