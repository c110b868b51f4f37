"""Random operations give the same results and errors on a cluster as in a local directory.

Splits, migrations and merges run between the operations. A file's size is unique, so it identifies
the file.
"""

import collections
import ctypes
import errno
import os
import random
import shutil
import stat

import pytest
import ridgeway

AT_FDCWD = -100
RENAME_NOREPLACE = 1
NAMES = ["a", "b", "c", "a.tmp", "d"]
OPERATION_WEIGHTS = {"create": 20, "mkdir": 20, "mkdir_parents": 4, "lookup": 10, "update": 5,
                     "rename": 15, "rename_replace": 15, "delete": 6, "rmdir": 8, "remove_tree": 1,
                     "list": 5}
STEP_COUNT = 1500
# RIDGEWAY_MODEL_SEED_COUNT=100 searches longer.
SEED_COUNT = int(os.environ.get("RIDGEWAY_MODEL_SEED_COUNT", 4))

libc = ctypes.CDLL(None, use_errno=True)


def describe_entry(entry):
    return None if entry is None else (entry.type, entry.size)


class ClusterNamespace:
    """Has the interface of LocalNamespace. Paths are relative to `root`."""

    def __init__(self, client, root):
        self.client = client
        self.root = root

    def apply(self, operation, path, destination, size):
        path, destination = self.root + path, self.root + destination
        match operation:
            case "create" | "update":
                return describe_entry(getattr(self.client, operation)(path, size=size))
            case "lookup" | "delete":
                return describe_entry(getattr(self.client, operation)(path))
            case "rename" | "rename_replace":
                return describe_entry(
                    self.client.rename(path, destination, replace=operation == "rename_replace"))
            case "list":
                return sorted(entry.name for entry in self.client.list(path))
            case "mkdir_parents":
                self.client.mkdir(path, parents=True, exist_ok=True)
            case _:
                getattr(self.client, operation)(path)

    def walk(self):
        return sorted((path.removeprefix(self.root), describe_entry(entry))
                      for path, entry in self.client.walk(self.root))


class LocalNamespace:
    def __init__(self, root):
        self.root = root

    def apply(self, operation, path, destination, size):
        path, destination = self.root + path, self.root + destination
        match operation:
            case "create" | "update":
                if operation == "create":
                    os.close(os.open(path, os.O_CREAT | os.O_EXCL, 0o600))
                os.truncate(path, size)
                return self.describe_path(path)
            case "lookup":
                return self.describe_path(path)
            case "delete":
                deleted = self.describe_path(path)
                os.unlink(path)
                return deleted
            case "rename":
                if libc.renameat2(AT_FDCWD, os.fsencode(path), AT_FDCWD, os.fsencode(destination),
                                  RENAME_NOREPLACE) != 0:
                    raise OSError(ctypes.get_errno(), "renameat2")
            case "rename_replace":
                replaces = (path.rstrip("/") != destination.rstrip("/")
                            and os.path.exists(destination))
                replaced = self.describe_path(destination) if replaces else None
                os.rename(path, destination)
                return replaced
            case "list":
                return sorted(os.listdir(path))
            case "mkdir_parents":
                os.makedirs(path, exist_ok=True)
            case "remove_tree":
                shutil.rmtree(path)
            case _:
                getattr(os, operation)(path)

    def walk(self):
        paths = (os.path.join(parent, name) for parent, directories, files in os.walk(self.root)
                 for name in directories + files)
        return sorted((path.removeprefix(self.root), self.describe_path(path)) for path in paths)

    @staticmethod
    def describe_path(path):
        attributes = os.stat(path)
        is_directory = stat.S_ISDIR(attributes.st_mode)
        return ("directory", 0) if is_directory else ("file", attributes.st_size)


def get_outcome(namespace, *step):
    try:
        return "ok", namespace.apply(*step)
    except OSError as error:
        return errno.errorcode[error.errno], None


def choose_path(generator, entries):
    """Returns an existing path, a child of one, or less often a grandchild."""
    path = generator.choice(["", *(path for path, _ in entries if path.count("/") < 6)])
    for _ in range(generator.choice([0, 0, 0, 1, 1, 1, 1, 2]) or path == ""):
        path += "/" + generator.choice(NAMES)
    return path


def choose_path_pair(generator, entries):
    source, destination = choose_path(generator, entries), choose_path(generator, entries)
    # For a rename of "file/" to an ancestor, POSIX allows both ENOTDIR and ENOTEMPTY.
    if source.startswith(destination + "/"):
        return source, destination
    return [path + ("/" if generator.random() < 0.15 else "") for path in (source, destination)]


def change_partitions(cluster, generator, root, entries):
    path = root + generator.choice(["", *(path for path, (entry_type, _) in entries
                                          if entry_type == "directory")])
    cluster.run("admin", *generator.choice([
        ("split", path, "--fragments", generator.randint(2, 5)),
        ("migrate", path, "--to", generator.randint(1, cluster.node_count)),
        ("migrate", path, "--to", generator.randint(1, cluster.node_count)),
        ("merge", path)]), "--timeout", 60)


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_cluster_agrees_with_a_local_directory(cluster, directory, tmp_path, seed):
    generator = random.Random(seed)
    actual = ClusterNamespace(ridgeway.Client(cluster.config_path), directory)
    expected = LocalNamespace(str(tmp_path))
    outcome_counts = collections.Counter()
    for step_number in range(1, STEP_COUNT + 1):
        entries = expected.walk()
        if generator.random() < 0.03:
            change_partitions(cluster, generator, directory, entries)
            assert actual.walk() == entries, f"before step {step_number}"
        operation, = generator.choices(list(OPERATION_WEIGHTS), list(OPERATION_WEIGHTS.values()))
        step = (operation, *choose_path_pair(generator, entries), step_number)
        expected_outcome = get_outcome(expected, *step)
        assert get_outcome(actual, *step) == expected_outcome, step
        outcome_counts[expected_outcome[0]] += 1
    assert actual.walk() == expected.walk()
    assert set(outcome_counts) >= {"ok", "ENOENT", "EEXIST", "ENOTDIR", "EISDIR", "ENOTEMPTY"}
