"""The fsspec file system and the examples, against a real cluster."""

import errno
import os
import pickle
import subprocess
import sys
from unittest import mock

import fsspec
import pytest

import ridgeway.fsspec
from local_cluster import REPOSITORY_ROOT


@pytest.fixture
def file_system(cluster, directory):
    client = ridgeway.Client(cluster.config_path)
    client.mkdir(f"{directory}/train/deep", parents=True)
    client.create_many((f"{directory}/{name}", 10, [(3, 4)])
                       for name in ["README", "train/0.tar", "train/1.tar", "train/deep/2.tar"])
    return fsspec.filesystem("ridgeway", config=str(cluster.config_path))


def test_fsspec_ls_and_info(file_system, directory):
    readme = f"{directory}/README"
    assert file_system.ls(f"ridgeway://{directory}/", detail=False) == [
        readme, f"{directory}/train"]
    info = pickle.loads(pickle.dumps(file_system)).info(readme)
    assert (info["type"], info["size"], info["locations"]) == ("file", 10, [(3, 4)])
    assert file_system.ls(readme) == [info]
    assert file_system.isdir("ridgeway://")
    assert not file_system.exists(f"{directory}/missing")
    with pytest.raises(FileNotFoundError):
        file_system.ls(f"{directory}/missing")


def test_fsspec_find_and_glob(file_system, directory):
    shallow_files = [f"{directory}/train/0.tar", f"{directory}/train/1.tar"]
    all_files = shallow_files + [f"{directory}/train/deep/2.tar"]
    assert file_system.find(f"{directory}/train") == all_files
    assert file_system.find(f"{directory}/train", maxdepth=1) == shallow_files
    assert file_system.find(f"{directory}/missing") == []
    assert file_system.glob(f"{directory}/*/*.tar") == shallow_files
    assert file_system.glob(f"{directory}/**/*.tar") == all_files
    assert file_system.du(directory) == 40


def test_fsspec_walk(file_system, directory):
    levels = [(f"{directory}/train", ["deep"], ["0.tar", "1.tar"]),
              (f"{directory}/train/deep", [], ["2.tar"])]
    assert list(file_system.walk(f"{directory}/train")) == levels
    assert list(file_system.walk(f"{directory}/train", topdown=False)) == levels[::-1]
    assert list(file_system.walk(f"{directory}/train", maxdepth=1)) == levels[:1]
    assert list(file_system.walk(f"{directory}/missing")) == []


def test_fsspec_walk_prunes_and_reports_errors(file_system, directory):
    levels = file_system.walk(directory)
    next(levels)[1].remove("train")
    assert list(levels) == []
    with pytest.raises(FileNotFoundError):
        list(file_system.walk(f"{directory}/missing", on_error="raise"))
    errors = []
    assert list(file_system.walk(f"{directory}/README/child", on_error=errors.append)) == []
    assert [error.errno for error in errors] == [errno.ENOTDIR]


@pytest.mark.parametrize("options", [{}, {"total": False}, {"maxdepth": 2}, {"withdirs": True}])
def test_fsspec_du_sends_no_request_for_each_file(file_system, directory, options):
    client = file_system.client
    client.create_many(f"{directory}/{index}" for index in range(2000))
    initial_count = client.get_statistics().request_count
    file_system.du(directory, **options)
    assert client.get_statistics().request_count - initial_count < 100


def test_fsspec_sizes_uses_one_batch(file_system, directory):
    client = file_system.client
    paths = [f"{directory}/{index}" for index in range(2000)]
    client.create_many((path, index) for index, path in enumerate(paths))
    with mock.patch.object(client, "lookup", wraps=client.lookup) as lookup:
        assert file_system.sizes([*paths, f"ridgeway://{paths[7]}/"]) == [*range(2000), 7]
    lookup.assert_not_called()
    with pytest.raises(FileNotFoundError):
        file_system.sizes([paths[0], f"{directory}/missing"])


def test_fsspec_converts_no_attributes_for_a_list_of_names(file_system, directory):
    with mock.patch("ridgeway.fsspec._describe_entry",
                    wraps=ridgeway.fsspec._describe_entry) as describe_entry:
        assert len(file_system.ls(f"{directory}/train", detail=False)) == 3
        assert len(file_system.glob(f"{directory}/*/*.tar")) == 2
        assert len(file_system.find(directory, maxdepth=2)) == 3
    assert {call.args[0] for call in describe_entry.call_args_list} <= {directory}


def test_fsspec_glob_lists_only_directories_that_can_hold_a_match(file_system, directory):
    client = file_system.client
    root = f"{directory}/datasets"
    for name in ("a1", "a2", "b1"):
        client.mkdir(f"{root}/{name}", parents=True)
    client.create_many([f"{root}/a1/manifest.json", f"{root}/b1/manifest.json", f"{root}/a3"])
    with mock.patch.object(client, "list", wraps=client.list) as list_directory:
        assert file_system.glob(f"{root}/*/manifest.json") == [
            f"{root}/a1/manifest.json", f"{root}/b1/manifest.json"]
        assert file_system.glob(f"{root}/b*/*.json") == [f"{root}/b1/manifest.json"]
    assert [call.args[0] for call in list_directory.call_args_list] == [root, root, f"{root}/b1"]


@pytest.mark.parametrize("uses_environment", [False, True])
def test_pickles_work_in_another_working_directory(cluster, monkeypatch, tmp_path,
                                                   uses_environment):
    monkeypatch.chdir(cluster.directory)
    monkeypatch.setenv("RIDGEWAY_CONFIG", "client.toml")
    config = None if uses_environment else "client.toml"
    pickled = pickle.dumps((fsspec.filesystem("ridgeway", config=config), ridgeway.Client(config)))
    monkeypatch.chdir(tmp_path)
    with pytest.raises(FileNotFoundError):  # Not the cached instance of the other directory.
        fsspec.filesystem("ridgeway", config=config)
    ridgeway.fsspec.RidgewayFileSystem.clear_instance_cache()
    file_system, client = pickle.loads(pickled)
    assert file_system.info("/")["id"] == client.lookup("/").id


def test_fsspec_does_not_take_an_unavailable_shard_for_an_empty_directory(create_cluster):
    cluster = create_cluster(node_count=1)
    cluster.run("import", "-", stdin=b"path\n/train/0.tar\n")
    cluster.stop()
    file_system = fsspec.filesystem("ridgeway", config=str(cluster.config_path), timeout=0.2)
    for method in (file_system.exists, file_system.isdir, file_system.isfile, file_system.find,
                   file_system.du, file_system.glob, lambda path: file_system.glob(f"{path}/*"),
                   lambda path: list(file_system.walk(path))):
        with pytest.raises(ridgeway.UnavailableError):
            method("/train")


def test_fsspec_is_read_only(file_system, directory):
    readme, new_path = f"{directory}/README", f"{directory}/new"
    expected_paths = file_system.find(directory, withdirs=True)
    for write in (lambda: file_system.rm(readme), lambda: file_system.delete(directory, True),
                  lambda: file_system.mv(path1=readme, path2=new_path),
                  lambda: file_system.copy(readme, new_path), lambda: file_system.touch(new_path),
                  lambda: file_system.mkdir(new_path), lambda: file_system.mkdirs(new_path)):
        with pytest.raises(OSError) as caught:
            write()
        assert caught.value.errno == errno.EROFS
    assert file_system.find(directory, withdirs=True) == expected_paths
    with pytest.raises(OSError, match="not file data"):
        file_system.open(f"{directory}/README")


def test_examples_write_and_read_a_checkpoint(cluster, directory):
    def run_example(name, *arguments):
        return subprocess.run(
            [sys.executable, REPOSITORY_ROOT / "examples" / name, f"{directory}/step-1",
             "--config", cluster.config_path, *arguments], capture_output=True, text=True,
            env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}, timeout=120)

    assert "committed 400 files" in run_example("checkpoint.py", "--files-per-rank=100").stdout
    assert "resolved 400 files" in run_example("shuffled_epoch.py", "--batch-size=64").stdout
    assert "FileExistsError" in run_example("checkpoint.py", "--files-per-rank=1").stderr
    assert [entry.name for entry in ridgeway.Client(cluster.config_path).list(directory)] == [
        "step-1"]


@pytest.mark.parametrize("options", [{}, {"timeout": 30.0, "object_store": "memory://objects"}])
def test_fsspec_file_system_round_trips_through_json(cluster, options):
    file_system = fsspec.filesystem("ridgeway", config=cluster.config_path, **options)
    assert fsspec.AbstractFileSystem.from_json(file_system.to_json()) is file_system
