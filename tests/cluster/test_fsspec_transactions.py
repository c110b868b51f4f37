"""An fsspec transaction publishes only complete files, and only if it succeeds."""

import bz2
import contextlib
import gzip
import io
import lzma
import zipfile

import fsspec
import pytest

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
