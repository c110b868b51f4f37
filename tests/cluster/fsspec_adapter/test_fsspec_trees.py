"""rm and mv touch only what they are given, and a scan does not hide the loss of its root."""

import contextlib
from unittest import mock

import fsspec
import pytest

import ridgeway.fsspec  # noqa: F401

FILE_NAMES = {"image1", "image[1]", "seed1/model", "seed2/model", "seed[12]/model"}

for_each_scan = pytest.mark.parametrize("scan", [
    lambda file_system, root: file_system.glob(f"{root}/*/*"),
    lambda file_system, root: file_system.find(root, maxdepth=2),
    lambda file_system, root: [f"{parent}/{name}" for parent, _, names in file_system.walk(root)
                               for name in names]], ids=["glob", "find", "walk"])


@pytest.fixture
def file_system(cluster, directory, tmp_path):
    file_system = fsspec.filesystem("ridgeway", config=cluster.config_path, object_store=tmp_path)
    file_system.pipe({f"{directory}/{name}": b"" for name in FILE_NAMES})
    return file_system


def list_files(file_system, directory):
    return {path[len(directory) + 1:] for path in file_system.find(directory)}


def patch_first_listing(client, path, create_context):
    """Runs the first listing of `path` inside `create_context()`."""
    list_directory = client.list
    contexts = {path: create_context}

    def list_in_context(listed_path):
        with contexts.pop(listed_path, contextlib.nullcontext)():
            return list(list_directory(listed_path))

    return mock.patch.object(client, "list", list_in_context)


@pytest.mark.parametrize("argument, options, removed_names", [
    ("*/", {"recursive": True}, {"seed1/model", "seed2/model", "seed[12]/model"}),
    ("seed[12]", {"recursive": True, "maxdepth": 2}, {"seed[12]/model"}),
    ("seed[12]/*", {}, {"seed[12]/model"}),
    ("see?[12]/*", {}, {"seed1/model", "seed2/model"}),
    ("image[1]", {}, {"image[1]"})])
def test_repeated_rm_removes_only_what_is_named(file_system, directory, argument, options,
                                                removed_names):
    file_system.rm(f"{directory}/{argument}", **options)
    with pytest.raises(FileNotFoundError):
        file_system.rm(f"{directory}/{argument}", **options)
    assert list_files(file_system, directory) == FILE_NAMES - removed_names


def test_mv_with_trailing_slashes_renames_a_directory(file_system, directory):
    file_system.mv(f"{directory}/seed1/", f"{directory}/step/", recursive=True)
    file_system.mv(f"{directory}/image1", f"{directory}/images/")
    assert list_files(file_system, directory) - FILE_NAMES == {"step/model", "images/image1"}


def test_mv_of_a_recursive_pattern_moves_each_entry_once(file_system, directory):
    file_system.pipe({f"{directory}/from/{name}": b"" for name in ("a", "b/a", "b/c/d", "b.e")})
    file_system.mv(f"{directory}/from/**", f"{directory}/to/")
    assert list_files(file_system, directory) - FILE_NAMES == {"to/a", "to/b/a", "to/b/c/d",
                                                               "to/b.e"}


def test_rm_of_a_recursive_pattern_obeys_maxdepth(file_system, directory):
    file_system.rm(f"{directory}/**", recursive=True, maxdepth=1)
    assert list_files(file_system, directory) == {name for name in FILE_NAMES if "/" in name}


@for_each_scan
def test_scan_fails_if_its_root_goes_between_two_pages(file_system, directory, scan):
    list_directory = file_system.client.list

    def list_and_remove(path):
        yield next(list_directory(path))
        file_system.client.remove_tree(directory)
        yield from list_directory(path)

    with mock.patch.object(file_system.client, "list", list_and_remove):
        with pytest.raises(FileNotFoundError):
            scan(file_system, directory)


@for_each_scan
@pytest.mark.parametrize("is_replaced", [False, True])
def test_scan_fails_if_its_root_goes_between_two_directories(file_system, directory, scan,
                                                             is_replaced):
    @contextlib.contextmanager
    def rename_root():
        file_system.mv(directory, f"{directory}-renamed")
        if is_replaced:
            file_system.pipe({f"{directory}/{name}": b"other" for name in FILE_NAMES})
        yield

    with patch_first_listing(file_system.client, f"{directory}/seed2", rename_root):
        with pytest.raises(FileNotFoundError):
            scan(file_system, directory)


@for_each_scan
def test_scan_misses_nothing_if_its_root_returns(file_system, directory, scan):
    @contextlib.contextmanager
    def hide_root():
        file_system.mv(directory, f"{directory}-renamed")
        try:
            yield
        finally:
            file_system.mv(f"{directory}-renamed", directory)

    with patch_first_listing(file_system.client, f"{directory}/seed2", hide_root):
        assert f"{directory}/seed2/model" in scan(file_system, directory)


@for_each_scan
def test_scan_skips_a_subdirectory_that_has_gone(file_system, directory, scan):
    @contextlib.contextmanager
    def remove_subdirectory():
        file_system.client.remove_tree(f"{directory}/seed2")
        yield

    expected_paths = set(scan(file_system, directory)) - {f"{directory}/seed2/model"}
    with patch_first_listing(file_system.client, f"{directory}/seed2", remove_subdirectory):
        assert set(scan(file_system, directory)) == expected_paths


def test_recursive_copy_fails_if_its_source_goes(file_system, directory):
    copy_file = file_system.cp_file

    def remove_and_copy(source, destination):
        if source.endswith("/model"):
            file_system.client.remove_tree(f"{directory}/seed1")
        copy_file(source, destination)

    with mock.patch.object(file_system, "cp_file", remove_and_copy):
        with pytest.raises(FileNotFoundError):
            file_system.copy(f"{directory}/seed1", f"{directory}/copy", recursive=True)


def test_recursive_rm_of_a_pattern_moves_the_files_to_the_trash(file_system, directory):
    file_system.rm(f"{directory}/**", recursive=True)
    client = file_system.client
    names = [entry.name for tree in client.list_trash()
             if f"{tree.path}/".startswith(f"{directory}/")
             for _, entry in client.walk(tree.trash_path)]
    assert (names.count("model"), file_system.find(directory)) == (3, [])
