"""A writer that nobody closes is stored, and the file that it replaces stays recoverable."""

import contextlib
import errno
import gc
import gzip
import io
import sys
import tarfile
import zipfile
from unittest import mock

import fsspec
import pytest

from ridgeway._writers import FileWriter
from test_fsspec_writer_owners import run_program
from test_fsspec_writers import (count_objects, file_system, for_each_wrapper, path,
                                 restore_replaced_files)

__all__ = ["file_system", "path"]  # Fixtures.

pytestmark = pytest.mark.filterwarnings("ignore:.*was not closed")


@for_each_wrapper
@pytest.mark.parametrize("is_in_cycle", [False, True])
def test_finalizer_stores_the_file(file_system, path, mode, data, compression, is_in_cycle):
    owner = [file_system.open(path, mode, compression=compression)]
    owner[0].write(data)
    if is_in_cycle:
        owner.append(owner)
    with pytest.warns(RuntimeWarning, match="the former file is in the trash"):
        del owner
        gc.collect()
    with file_system.open(path, compression=compression) as reader:
        assert reader.read() == b"new"
    assert restore_replaced_files(file_system, path) == [b"old"]


@pytest.mark.parametrize("mode", ["w", "x", "a"])
def test_new_file_needs_no_trash(file_system, directory, mode):
    path = f"{directory}/parent/file"
    file_system.open(path, mode).write("new")
    assert (file_system.cat(path), restore_replaced_files(file_system, path)) == (b"new", [])


def test_former_file_is_recoverable_after_its_objects_are_freed(file_system, directory, path):
    (former_location,) = file_system.info(path)["locations"]
    file_system.open(path, "ab").write(b"new")
    file_system.object_store.delete_object(former_location)
    assert (file_system.ls(directory, detail=False), file_system.cat(path)) == ([path], b"oldnew")
    assert restore_replaced_files(file_system, path) == [b"old"]


def test_late_finalizer_does_not_undo_a_retry(file_system, path):
    first_attempt = file_system.open(path, "wb")
    first_attempt.write(b"partial")
    file_system.pipe(path, b"new")
    del first_attempt
    assert file_system.cat(path) == b"new"


def test_append_to_a_changed_file_is_stored_beside_it(file_system, path):
    file = file_system.open(path, "ab")
    file.write(b"er")
    file_system.client.update(path, size=2)
    with mock.patch.object(sys, "unraisablehook"):
        del file
    assert sorted(file_system.cat(f"{path}*").values()) == [b"ol", b"older"]


def test_concurrent_replacement_stays(file_system, path):
    remove_tree = file_system.client.remove_tree

    def remove_and_replace(directory):
        remove_tree(directory)
        if file_system.cat(path) == b"old":
            file_system.pipe(path, b"concurrent")

    with (mock.patch.object(file_system.client, "remove_tree", remove_and_replace),
          mock.patch.object(sys, "unraisablehook")):
        file_system.open(path, "wb").write(b"new")
    assert file_system.cat(path) == b"concurrent"
    assert list(file_system.cat(f"{path}.unclosed-*").values()) == [b"new"]


def test_both_files_stay_if_the_former_one_cannot_be_copied(file_system, path):
    with (mock.patch.object(file_system.object_store, "read_range", side_effect=TimeoutError),
          mock.patch.object(sys, "unraisablehook") as report_error):
        file_system.open(path, "wb").write(b"new")
    (other_path,) = file_system.glob(f"{path}.unclosed-*")
    assert (file_system.cat(path), file_system.cat(other_path)) == (b"old", b"new")
    assert other_path in str(report_error.call_args.args[0].exc_value)


def fail_in_block(wrapper):
    with wrapper:
        raise KeyError


@pytest.mark.parametrize("write_file", [
    lambda file_system, path: file_system.open(path, "wb").write("text"),
    lambda file_system, path: file_system.open(path, "w", encoding="ascii").writelines("aé"),
    lambda file_system, path: fsspec.core.OpenFile(file_system, path, "w", encoding="no").open(),
    lambda file_system, path: fail_in_block(gzip.open(file_system.open(path, "wb"), "wt")),
    lambda file_system, path: fail_in_block(zipfile.ZipFile(file_system.open(path, "wb"), "w"))])
def test_failure_stores_nothing(file_system, path, tmp_path, write_file):
    with pytest.raises((TypeError, ValueError, LookupError)):
        write_file(file_system, path)
    gc.collect()
    assert (file_system.cat(path), count_objects(tmp_path)) == (b"old", 1)


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
def test_failed_tarfile_block_replaces_no_file(file_system, path):
    """A failed TarFile neither closes nor notifies its `fileobj`."""
    with contextlib.suppress(KeyError):
        fail_in_block(tarfile.open(fileobj=file_system.open(path, "wb"), mode="w"))
    gc.collect()
    assert file_system.cat(path) == b"old"
    assert len(file_system.glob(f"{path}.unclosed-*")) == 1


@for_each_wrapper
def test_writer_without_a_write_empties_the_file(file_system, path, mode, data, compression):
    file_system.open(path, mode, compression=compression).writelines([])
    gc.collect()
    with file_system.open(path, "rb", compression=compression) as file:
        assert file.read() == b""
    assert restore_replaced_files(file_system, path) == [b"old"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like an empty result")
def test_interrupt_before_the_block_keeps_the_file(file_system, path):
    with (mock.patch.object(FileWriter, "__enter__", side_effect=KeyboardInterrupt),
          contextlib.suppress(KeyboardInterrupt)):
        with file_system.open(path, "wb"):
            pass
    gc.collect()
    assert file_system.cat(path) == b"old"


@pytest.mark.parametrize("mode, data", [("wb", b""), ("w", "")])
def test_empty_write_replaces_the_file(file_system, path, mode, data):
    file_system.open(path, mode).write(data)
    assert file_system.cat(path) == b""


def test_cache_writer_that_is_filled_through_its_descriptor_replaces_the_file(file_system, path):
    file = fsspec.filesystem("simplecache", fs=file_system).open(path, "wb")
    with open(file.fileno(), "wb", closefd=False) as staging_file:
        staging_file.write(b"new")
    del file
    assert file_system.cat(path) == b"new"


def test_failed_open_files_changes_no_file(file_system, directory, path):
    file_system.mkdir(f"{directory}/subdirectory")
    members = [fsspec.core.OpenFile(file_system, f"{directory}/{name}", "wb")
               for name in ("file", "new", "subdirectory")]
    with pytest.raises(OSError) as error:
        with fsspec.core.OpenFiles(members, mode="wb", fs=file_system):
            pass
    assert error.value.errno == errno.EISDIR
    del members, error
    gc.collect()
    assert file_system.cat(file_system.find(directory)) == {path: b"old"}


def test_interrupted_flush_at_the_end_of_a_text_block_keeps_the_file(file_system, path):
    with pytest.raises(KeyboardInterrupt), contextlib.ExitStack() as patches:
        with file_system.open(path, "w") as file:
            print("prefix", file=file, flush=True)
            file.write("suffix")
            patches.enter_context(mock.patch.object(FileWriter, "_check_open",
                                                    side_effect=KeyboardInterrupt))
    del file
    gc.collect()
    assert file_system.cat(path) == b"old"


def test_failed_tarfile_stream_keeps_the_file(file_system, path):
    with contextlib.suppress(KeyError):
        fail_in_block(tarfile.open(fileobj=file_system.open(path, "wb"), mode="w|"))
    gc.collect()
    assert file_system.cat(path) == b"old"


def test_write_that_tests_for_text_mode_is_no_failure(file_system, path):
    file = file_system.open(path, "wb")
    with contextlib.suppress(TypeError):
        file.write("")
    io.TextIOWrapper(file).write("new")
    del file
    assert file_system.cat(path) == b"new"


@pytest.mark.parametrize("program", [
    "file = file_system.open(path, 'w', compression='gzip'); file.write('new')",
    "file = gzip.open(file_system.open(path, 'wb'), 'wt'); file.write('new')",
    """
file = fsspec.filesystem('simplecache', fs=file_system).open(path, 'w', compression='gzip')
file.write('new')""",
    """
file = file_system.open(path, 'w', compression='gzip')
file.write('new')
ctypes.pythonapi.Py_IncRef(ctypes.py_object(file))""",
    """
file = file_system.open(path, 'w', compression='gzip')
handler = logging.handlers.MemoryHandler(10, target=logging.StreamHandler(file))
handler.target.terminator = ''
logging.getLogger('job').addHandler(handler)
logging.getLogger('job').warning('new')""",
    """
class Owner:
    def __del__(self):
        self.compressor.write(b'new')
owner = Owner()
owner.file = file_system.open(path, 'wb')
owner.compressor = gzip.open(owner.file, 'wb')""",
    """
file = file_system.open(path, 'w', compression='gzip')
file.write('n')
if os.fork() != 0:
    os.wait()
    file.write('ew')""",
    """
import pyarrow
stream = pyarrow.output_stream(file_system.open(path, 'wb'), compression='gzip', buffer_size=99)
stream.write(b'new')"""],
    ids=["text", "wrapper", "cache", "leak", "exit_handler", "owner", "fork", "arrow"])
def test_exit_stores_the_complete_file(file_system, path, program):
    if "pyarrow" in program:
        pytest.importorskip("pyarrow")
    errors = run_program(file_system, path,
                         "import ctypes, fsspec, gzip, logging.handlers, os\n" + program)
    assert "Traceback" not in errors
    assert gzip.decompress(file_system.cat(path)) == b"new"
    assert restore_replaced_files(file_system, path) == [b"old"]


def test_exit_does_not_store_the_unfinished_block_of_a_daemon_thread(file_system, path):
    errors = run_program(file_system, path, """
has_written = threading.Event()
def write_file():
    with file_system.open(path, "wb") as file:
        file.write(b"partial")
        has_written.set()
        threading.Event().wait()
threading.Thread(target=write_file, daemon=True).start()
has_written.wait()
""")
    assert file_system.cat(path) == b"old"
    assert "daemon thread" in errors


def test_torch_save_needs_no_close(file_system, path):
    torch = pytest.importorskip("torch")
    with pytest.raises(Exception, match="pickle|local object"):
        torch.save(lambda: None, file_system.open(path, "wb"))
    gc.collect()
    assert file_system.cat(path) == b"old"
    torch.save({"step": 7}, file_system.open(path, "wb"))
    assert torch.load(file_system.open(path)) == {"step": 7}
