"""Compares the fsspec file system with the installed LocalFileSystem on equal random trees."""

import itertools
import os
import random
from pathlib import Path

import fsspec
import pytest

import ridgeway
from ridgeway.fsspec import _IS_LEGACY_FSSPEC

NAMES = ["a", "b", "a.tar", "b.tar", "a-b", ".hidden", "x y", "[a]", "é", "line\nfeed", "\udcff"]
PATTERNS = ["*", "*/", "**", "**/", "*/*", "**/*.tar", "*/*.tar", "?", "[ab]*", "[!a]*", ".*",
            "a/**", "**/a", "**/a/**", "*//*", "*/./*", "a**", "file", "a", "a/", "missing/*",
            "*/a", "*/a/", "*/a/*", "*/a/b", "*/**", "*/a/**/b", "?/**", "a?*/**", "a[!x]*/**",
            "*/..", "[a/]*", "*/x y", "*/" + "x" * 256, "missing*/a**", "*/b.tar", "*/b+tar"]
BOOLEANS = [False, True]
DEPTHS = [None, 0, 1, 2, 5]
LOCAL = fsspec.filesystem("file")


def generate_tree(generator, directory, depth):
    for name in generator.sample(NAMES, generator.randint(1, 5)):
        path = directory / name
        if path.is_dir() or (depth > 0 and generator.random() < 0.4):
            path.mkdir(exist_ok=True)
            generate_tree(generator, path, depth - 1)
        else:
            path.write_bytes(bytes(generator.randrange(100)))


def normalize_result(value):
    """Keeps what both file systems define: no order, and no size of a directory."""
    if isinstance(value, dict) and "type" in value:
        return value["name"], value["type"], value["size"] if value["type"] == "file" else 0
    if isinstance(value, dict):
        return {key: normalize_result(item) for key, item in value.items()}
    if isinstance(value, list):
        return sorted(map(normalize_result, value))
    return tuple(map(normalize_result, value)) if isinstance(value, tuple) else value


def get_outcome(call, file_system, path, options):
    try:
        return normalize_result(getattr(file_system, call)(path, **options) if isinstance(call, str)
                                else call(file_system, path, **options))
    except (OSError, ValueError) as error:
        return type(error)


class Trees:
    """A local tree, its copy at the same path in a cluster, and spellings of paths in both."""

    def __init__(self, cluster, root, seed):
        (root / "a").mkdir()
        (root / "empty").mkdir()
        (root / "file").write_bytes(b"12345")
        generate_tree(random.Random(seed), root, depth=3)
        self.remote = fsspec.filesystem("ridgeway", config=str(cluster.config_path))
        with ridgeway.Client(cluster.config_path) as client:
            for directory, _, names in os.walk(root):
                client.mkdir(directory, parents=True)
                paths = [Path(directory, name) for name in names]
                client.create_many((path, path.stat().st_size) for path in paths)
        self.directories = [f"/{root}"] + [
            f"{root}{suffix}" for suffix in ("", "/", "//a//", "/./a", "/a/.", "/empty")]
        # An older LocalFileSystem fails to list a file.
        lists_files = get_outcome("ls", LOCAL, f"{root}/file", {}) is not NotADirectoryError
        files = [f"{root}/file", f"{root}//file/"] if lists_files else []
        missing_paths = [f"{root}/{name}"
                         for name in ("missing", "missing/a/", "file/a", "x" * 256)]
        self.paths = [root, *self.directories, *files, *missing_paths]

    def assert_equal(self, call, paths, **option_values):
        """`call` is a method's name or a function. Tries every combination of `option_values`."""
        for path, *values in itertools.product(paths, *option_values.values()):
            options = dict(zip(option_values, values))
            assert get_outcome(call, self.remote, path, options) == get_outcome(
                call, LOCAL, path, options), (path, options)


@pytest.fixture(scope="module", params=range(4))
def trees(request, cluster, tmp_path_factory):
    return Trees(cluster, tmp_path_factory.mktemp("tree"), seed=request.param)


def test_attributes_and_listings(trees):
    for method_name in ("info", "exists", "isdir", "isfile"):
        trees.assert_equal(method_name, trees.paths)
    trees.assert_equal("ls", trees.paths, detail=BOOLEANS)


def test_find(trees):
    trees.assert_equal("find", trees.paths, maxdepth=DEPTHS, withdirs=BOOLEANS, detail=BOOLEANS)


def test_du(trees):
    def get_file_sizes(file_system, path, **options):
        sizes = file_system.du(path, total=False, withdirs=True, **options)
        return {name: 0 if os.path.isdir(name) else size for name, size in sizes.items()}

    trees.assert_equal("du", trees.paths, maxdepth=DEPTHS, total=BOOLEANS)
    trees.assert_equal(get_file_sizes, trees.paths, maxdepth=DEPTHS)


def run_walk(file_system, path, pruned_name=None, **options):
    """Returns the levels, each with whether its parent came first, and the reported errors."""
    levels, errors = {}, []
    if options.get("on_error") == "callback":
        options["on_error"] = lambda error: errors.append(error.errno)
    for name, directories, files in file_system.walk(path, **options):
        levels[name] = (directories.copy(), files, name.rpartition("/")[0] in levels)
        if pruned_name in directories:
            (directories.pop if options["detail"] else directories.remove)(pruned_name)
    return levels, errors


def test_walk(trees):
    trees.assert_equal(run_walk, trees.paths, maxdepth=DEPTHS, detail=BOOLEANS)
    trees.assert_equal(run_walk, trees.paths, topdown=[False], detail=BOOLEANS)


def list_patterns(directories):
    return [f"{directory}/{pattern}" for directory in directories for pattern in PATTERNS]


def test_glob(trees):
    trees.assert_equal("glob", list_patterns(trees.directories), detail=BOOLEANS)


def test_expand_path(trees):
    paths = [*map(str, trees.paths), trees.directories, *list_patterns(trees.directories[:1])]
    trees.assert_equal("expand_path", paths, recursive=BOOLEANS, maxdepth=DEPTHS)


@pytest.mark.skipif(_IS_LEGACY_FSSPEC, reason="this LocalFileSystem lacks the options")
def test_options_of_current_fsspec(trees):
    trees.assert_equal(run_walk, trees.paths, maxdepth=DEPTHS, topdown=BOOLEANS, detail=BOOLEANS,
                       pruned_name=["a"])
    trees.assert_equal(run_walk, trees.paths, on_error=["omit", "raise", "callback"])
    for method_name in ("find", "du"):
        trees.assert_equal(method_name, trees.paths, on_error=["raise"])
    trees.assert_equal("glob", list_patterns(trees.directories[:1]), maxdepth=DEPTHS)
