"""pyarrow neither hides an error of an fsspec writer, nor a deliberate `close`."""

import contextlib

import pytest

from test_fsspec_writer_owners import run_program
from test_fsspec_writers import file_system, path

__all__ = ["file_system", "path"]  # Fixtures.

pyarrow = pytest.importorskip("pyarrow")
arrow_fs = pytest.importorskip("pyarrow.fs")
parquet = pytest.importorskip("pyarrow.parquet")


@pytest.mark.parametrize("use_threads", [False, True])
@pytest.mark.parametrize("uses_subtree", [False, True])
@pytest.mark.parametrize("suffix", ["", "/file"])
def test_copy_files_stores_the_file_or_raises(file_system, directory, tmp_path, use_threads,
                                              uses_subtree, suffix):
    (tmp_path / "source").mkdir()
    (tmp_path / "source" / "file").write_bytes(b"new")
    destination = file_system
    if uses_subtree:
        destination = arrow_fs.SubTreeFileSystem(
            "/", arrow_fs.PyFileSystem(arrow_fs.FSSpecHandler(file_system)))

    def copy_files():
        arrow_fs.copy_files(f"{tmp_path}/source{suffix}", directory[1:] + suffix,
                            destination_filesystem=destination, use_threads=use_threads)

    file_system.mkdir(f"{directory}/file")
    with pytest.raises(IsADirectoryError):
        copy_files()
    file_system.rmdir(f"{directory}/file")
    copy_files()
    assert file_system.cat(f"{directory}/file") == b"new"


def test_copy_files_raises_if_pyarrow_is_imported_last(file_system, directory):
    run_program(file_system, directory, f"""
assert "pyarrow" not in sys.modules
import pyarrow.fs, pytest
with pytest.raises(IsADirectoryError):
    pyarrow.fs.copy_files({__file__!r}, path, destination_filesystem=file_system)
""")


@pytest.mark.parametrize("forwards_exception", [False, True])
def test_context_manager_of_the_program_can_close_a_parquet_writer(file_system, path,
                                                                   forwards_exception):
    class Logger(contextlib.AbstractContextManager):
        def __exit__(self, *details):
            writer.__exit__(*details) if forwards_exception else writer.close()

    table = pyarrow.table({"column": [1]})
    writer = parquet.ParquetWriter(path, table.schema, filesystem=file_system)
    with pytest.raises(KeyError), Logger():
        writer.write(table)
        raise KeyError
    assert file_system.cat(path).endswith(b"old" if forwards_exception else b"PAR1")


def test_failed_block_of_a_parquet_writer_subclass_keeps_the_file(file_system, path):
    class Writer(parquet.ParquetWriter):
        def close(self):
            super().close()

    with pytest.raises(KeyError), Writer(path, pyarrow.schema([("column", "int64")]), file_system):
        raise KeyError
    assert file_system.cat(path) == b"old"
