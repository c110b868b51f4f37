"""What a comparison with LocalFileSystem cannot show of links: faults, transactions and costs."""

import errno
import io
import pickle

import fsspec
import pytest
from fsspec.implementations.dirfs import DirFileSystem

import ridgeway
from node_pause import pause_nodes
from ridgeway._cache_writer import HAS_WRITE_CACHE
from test_fsspec_writers import file_system

__all__ = ["file_system"]  # A fixture.


@pytest.fixture
def latest(file_system, directory):
    file_system.pipe(f"{directory}/v1/file", b"old")
    file_system.symlink("v1", f"{directory}/latest")
    return f"{directory}/latest"


def count_requests(client, call):
    former_count = client.get_statistics().request_count
    call()
    return client.get_statistics().request_count - former_count


@pytest.mark.parametrize("method_name", ["rm", "mv"])
def test_dangling_link_is_no_pattern(file_system, directory, method_name):
    file_system.pipe(f"{directory}/a.tar", b"data")
    file_system.symlink("/missing/*.tar", f"{directory}/*.tar")
    destinations = [f"{directory}/moved/"] if method_name == "mv" else []
    getattr(file_system, method_name)(f"{directory}/*.tar", *destinations)
    assert file_system.glob(f"{directory}/*.tar") == [f"{directory}/a.tar"]


@pytest.mark.parametrize("suffix, maxdepth", [("", None), ("", 2), ("/", None), ("*", 3)])
def test_removal_of_a_link_keeps_its_target(file_system, directory, latest, suffix, maxdepth):
    file_system.rm(latest + suffix, recursive=True, maxdepth=maxdepth)
    assert file_system.find(directory) == [f"{directory}/v1/file"]


@pytest.mark.parametrize("suffix", ["/.", "/./", "//./."])
def test_final_dot_does_not_move_or_remove_the_target(file_system, directory, latest, suffix):
    with pytest.raises(NotADirectoryError):
        file_system.rm(latest + suffix, recursive=True)
    with pytest.raises(NotADirectoryError):
        file_system.mv(latest + suffix, f"{directory}/moved")
    assert file_system.cat(f"{latest}/file") == b"old"


def test_removal_omits_paths_below_a_removed_link(file_system, directory, latest):
    file_system.rm([latest, f"{latest}/file"], recursive=True)
    assert file_system.find(directory) == [f"{directory}/v1/file"]


def test_open_during_an_outage_fails(cluster, latest, tmp_path):
    short_timeout_system = fsspec.filesystem("ridgeway", config=cluster.config_path, timeout=0.3,
                                             object_store=tmp_path / "objects")
    with pause_nodes(cluster), pytest.raises(ridgeway.UnavailableError):
        short_timeout_system.open(f"{latest}/file", "wb")


def test_commit_does_not_replace_a_link_that_is_newer_than_the_open(file_system, directory, latest):
    with file_system.open(f"{directory}/alias", "wb") as file:
        file.write(b"new")
        file_system.symlink("v1/file", f"{directory}/alias")
    assert file_system.islink(f"{directory}/alias")
    assert file_system.cat(f"{latest}/file") == b"new"


def test_write_through_a_link_that_needs_a_missing_directory_fails(file_system, directory):
    file_system.symlink("missing/../link", f"{directory}/link")
    with pytest.raises(FileNotFoundError):
        file_system.open(f"{directory}/link", "wb")


def test_transaction_knows_its_files_by_each_path(file_system, directory, latest):
    with file_system.transaction:
        file_system.pipe(f"{latest}/file", b"new")
        for refused_call in (lambda: file_system.open(f"{latest}/file", "ab"),
                             lambda: file_system.open(f"{directory}/v1/file", "ab"),
                             lambda: file_system.mv(f"{latest}/file", f"{directory}/moved")):
            with pytest.raises(OSError) as caught:
                refused_call()
            assert caught.value.errno == errno.EBUSY
    assert file_system.cat(f"{latest}/file") == b"new"


@pytest.mark.skipif(not HAS_WRITE_CACHE, reason="this simplecache has no transaction of its own")
def test_transaction_of_a_cache_reads_its_files_below_a_link(file_system, latest, tmp_path):
    cache = fsspec.filesystem("simplecache", fs=file_system, cache_storage=str(tmp_path / "cache"))
    with cache.transaction:
        for mode, data in [("wb", b"new"), ("ab", b"+1")]:
            with cache.open(f"{latest}/file", mode) as file:
                file.write(data)
        with cache.open(f"{latest}/file") as file:
            assert file.read() == b"new+1"
    assert file_system.cat(f"{latest}/file") == b"new+1"


def test_sizes_reads_a_common_link_once(file_system, directory, latest):
    file_count = 10_000
    file_system.client.create_many((f"{directory}/v1/{size}", size) for size in range(file_count))
    paths = [f"{latest}/{size}" for size in range(file_count)]

    def check_sizes():
        assert file_system.sizes(paths) == list(range(file_count))

    # Two for each path, and a few more for those that start before the link is known.
    assert count_requests(file_system.client, check_sizes) < 3 * file_count


def test_link_loop_takes_few_lookups(file_system, directory):
    client = file_system.client
    client.create_symlink(f"{directory}/loop", "loop" + "/x" * 48)

    def check_error():
        with pytest.raises(OSError) as caught:
            client.resolve_path(f"{directory}/loop")
        assert caught.value.errno == errno.ELOOP

    assert count_requests(client, check_error) < 100


def test_timeout_bounds_all_lookups_of_a_resolution(cluster, file_system, directory):
    """Each of the 39 links takes about 1,000 lookups."""
    for index in range(39):
        file_system.symlink(str(index + 1) + "/x" * 1000 + "/..", f"{directory}/{index}")
    with pytest.raises(ridgeway.UnavailableError):
        ridgeway.Client(cluster.config_path, timeout=0.2).resolve_path(f"{directory}/0")


def test_sum_omits_a_target_without_a_grant(cluster, file_system, directory, latest, tmp_path):
    file_system.mkdir(f"{directory}/v2")
    file_system.symlink("../v1/file", f"{directory}/v2/file")
    config_path = cluster.issue_config(tmp_path, "reader", "--read", f"{directory}/v2")
    reader = fsspec.filesystem("ridgeway", config=config_path)
    assert [item["size"] for item in reader.ls(f"{directory}/v2")] == [0]
    assert reader.du(f"{directory}/v2") == 0
    assert reader.du(f"{directory}/v2", total=False) == {f"{directory}/v2/file": 0}


def test_pyarrow_fails_only_if_it_opens_a_target_without_a_grant(cluster, file_system, directory,
                                                                 tmp_path):
    pyarrow = pytest.importorskip("pyarrow")
    parquet = pytest.importorskip("pyarrow.parquet")
    file_system.makedirs(f"{directory}/.venv")
    parquet.write_table(pyarrow.table({"value": [1]}), f"{directory}/part", filesystem=file_system)
    file_system.symlink("/usr/bin/python3", f"{directory}/.venv/python")
    config_path = cluster.issue_config(tmp_path, "reader", "--read", directory)
    reader = fsspec.filesystem("ridgeway", config=config_path, object_store=tmp_path / "objects")
    assert parquet.read_table(directory, filesystem=reader)["value"].to_pylist() == [1]
    file_system.symlink("/another-team/part", f"{directory}/second-part")
    with pytest.raises(PermissionError):
        parquet.read_table(directory, filesystem=reader)


def test_reader_follows_a_repair_after_its_link_is_switched(file_system, directory, latest):
    reader = pickle.loads(pickle.dumps(file_system.open(f"{latest}/file")))
    file_system.pipe(f"{directory}/copy", b"old")
    (former_location,) = file_system.info(f"{latest}/file")["locations"]
    file_system.client.update(f"{directory}/v1/file",
                              locations=file_system.info(f"{directory}/copy")["locations"])
    file_system.object_store.delete_object(former_location)
    file_system.client.create_symlink(latest, "v2", replace=True)
    assert reader.read() == b"old"


@pytest.mark.parametrize("is_wrapped", [False, True])
def test_pyarrow_reads_linked_files_and_directories(file_system, directory, is_wrapped):
    pyarrow = pytest.importorskip("pyarrow")
    parquet = pytest.importorskip("pyarrow.parquet")
    for value, name in enumerate(["v2/own", "v1/file", "v1/part/file"]):
        output = io.BytesIO()
        parquet.write_table(pyarrow.table({"value": [value]}), output)
        file_system.pipe(f"{directory}/{name}", output.getvalue())
    for name, target in [("v2/file", "../v1/file"), ("v2/part", "../v1/part"), ("v2/self", "."),
                         ("v1/part/back", "../../v2"), ("v2/dangling", "missing")]:
        file_system.symlink(target, f"{directory}/{name}")
    table = (parquet.read_table("v2", filesystem=DirFileSystem(directory, file_system))
             if is_wrapped else parquet.read_table(f"{directory}/v2", filesystem=file_system))
    assert sorted(table["value"].to_pylist()) == [0, 1, 2]
