"""Each way in which a successful process ends stores its unclosed writers."""

import re

import pytest

import ridgeway
from test_fsspec_writer_owners import run_program
from test_fsspec_writers import file_system, path

__all__ = ["file_system", "path"]  # Fixtures.

pytestmark = pytest.mark.filterwarnings("ignore:.*was not closed")


@pytest.mark.parametrize("start_method", ["fork", "forkserver", "spawn"])
def test_worker_stores_its_own_writer(file_system, path, start_method):
    run_program(file_system, path, f"""
import multiprocessing
multiprocessing.get_context({start_method!r}).Process(target=exec, args=(
    "import sys; sys.stdout = file_system.open(path, 'w'); print('new')",
    dict(file_system=file_system, path=path))).start()
""")
    assert file_system.cat(path) == b"new\n"


def test_worker_waits_for_its_threads_and_finalizes_no_inherited_object(file_system, path):
    errors = run_program(file_system, path, """
import multiprocessing, time
class Dataset:
    def write_file(self):
        self.file = file_system.open(path, "w")
        threading.Timer(0.2, self.file.write, ["new"]).start()
    def __del__(self):
        print("finalized", file=sys.stderr)
dataset = Dataset()
inherited_file = file_system.open(path + ".inherited", "wb")
inherited_file.write(b"parent")
worker = multiprocessing.get_context("fork").Process(target=dataset.write_file)
worker.start()
worker.join()
inherited_file.discard()
del dataset
""")
    assert (file_system.cat(f"{path}*"), errors.count("finalized")) == ({path: b"new"}, 1)


def test_store_can_use_the_default_executor_at_the_exit(file_system, path):
    errors = run_program(file_system, path, """
import asyncio, fsspec.asyn, functools
store = file_system.object_store
store.create_object = functools.partial(fsspec.asyn.sync, fsspec.asyn.get_loop(),
                                        asyncio.to_thread, store.create_object)
file = file_system.open(path, "w")
file.write("new")
""")
    assert file_system.cat(path) == b"new", errors


def test_standard_error_can_be_a_writer(file_system, path):
    run_program(file_system, path, """
sys.stderr = file_system.open(path, "w")
sys.stderr.write("log")
file = file_system.open(path + "2", "w")
file.write("new")
""")
    assert file_system.cat(f"{path}*") == {path: b"log", f"{path}2": b"new"}


@pytest.mark.parametrize("error", [SystemExit(), SystemExit(0), GeneratorExit(), SystemExit(1)])
@pytest.mark.parametrize("block", [
    "file_system.open(path, 'w', compression='gzip')",
    "fsspec.core.OpenFile(file_system, path, 'w', compression='gzip')",
    "io.TextIOWrapper(file_system.open(path, 'wb', compression='gzip'))",
    "file_system.open(path, 'wb', compression='gzip') as raw, io.TextIOWrapper(raw)",
    "file_system.open(path, 'wb') as raw, gzip.open(raw, 'wt')"])
def test_early_exit_of_a_block_keeps_the_former_file(file_system, path, block, error):
    with pytest.raises(type(error)):
        exec(f"import fsspec, gzip, io\nwith {block} as file: file.write('new'); raise error",
             {"file_system": file_system, "path": path, "error": error})
    assert file_system.cat(path) == b"old"


def read_named_object(file_system, errors):
    match = re.search(r"kept only in the objects \D*(\d+)\D+(\d+)", errors)
    assert match, errors
    return file_system.object_store.read_range(ridgeway.Location(*map(int, match.groups())), 0, 9)


@pytest.mark.parametrize("limits", [{"entries": 1}, {"entries": 2}, {"bytes": 3}])
def test_unclosed_overwrite_needs_no_free_quota(file_system, directory, path, limits):
    file_system.client.set_quota(directory, **limits)
    errors = run_program(file_system, path, "file_system.open(path, 'w').write('new')")
    assert (file_system.ls(directory, detail=False), file_system.cat(path)) == ([path], b"new")
    match = re.search(r"in the trash, in '(.*?)'", errors)
    assert match, errors
    tree, = [tree for tree in file_system.client.list_trash() if tree.path == match[1]]
    file_system.client.restore_trash(tree.id)
    assert file_system.cat(f"{tree.path}/{path.rpartition('/')[2]}") == b"old"
    file_system.client.remove_tree(tree.path, permanent=True)


def test_unclosed_overwrite_needs_only_a_grant_for_the_file(cluster, file_system, path, tmp_path):
    config_path = cluster.issue_config(tmp_path, "writer", "--write", path)
    restricted = type(file_system)(config_path, object_store=tmp_path / "objects")
    errors = run_program(restricted, path, "file_system.open(path, 'w').write('new')")
    assert (file_system.cat(path), read_named_object(file_system, errors)) == (b"new", b"old")


def test_error_names_the_object_that_a_quota_leaves_without_a_file(file_system, directory, path):
    errors = run_program(file_system, path + "2", f"""
file = file_system.open(path, 'w')
file_system.client.set_quota({directory!r}, entries=1)
file.write('new')""")
    assert read_named_object(file_system, errors) == b"new"


def terminate_worker_after_flush(file_system, path):
    run_program(file_system, path, """
import multiprocessing, signal
def write_file():
    file = file_system.open(path, "w")
    print("new", file=file, flush=True)
    signal.raise_signal(signal.SIGTERM)
multiprocessing.get_context("fork").Process(target=write_file).start()
""")


def test_terminated_worker_leaves_the_former_contents(file_system, path):
    terminate_worker_after_flush(file_system, path)
    assert file_system.cat(path) == b"old"
