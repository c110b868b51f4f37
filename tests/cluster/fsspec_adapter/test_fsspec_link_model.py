"""Makes the same random calls on Ridgeway and on LocalFileSystem, in equal trees with links.

Each call's outcome is compared, and after each change the whole tree, which both sides read without
fsspec. Where fsspec's releases differ among themselves, a system call is the model.
"""

import errno
import os
import random
import shutil
import stat

import fsspec
import pytest

from test_fsspec_differential import normalize_result
from test_fsspec_writers import file_system

__all__ = ["file_system"]  # A fixture.

LOCAL = fsspec.filesystem("file")
NAMES = ["a", "b", "c", "*", "?"]
STEP_COUNT = 250
DEFAULT_MODE = 0o644


def describe_local_tree(root):
    tree = {}
    for directory, directory_names, file_names in os.walk(root):
        for name in directory_names + file_names:
            path = f"{directory}/{name}"
            status = os.lstat(path)
            if stat.S_ISLNK(status.st_mode):
                tree[path] = ("link", os.readlink(path))
            elif stat.S_ISDIR(status.st_mode):
                tree[path] = ("directory",)
            else:
                tree[path] = ("file", LOCAL.cat_file(path), stat.S_IMODE(status.st_mode),
                              status.st_mtime_ns == 0)
    return tree


def describe_remote_tree(remote, root):
    def describe_entry(entry):
        if entry.link_target is not None:
            return "link", entry.link_target
        if entry.type == "directory":
            return ("directory",)
        store = remote.object_store
        data = b"".join(store.read_range(location, 0, store.get_size(location))
                        for location in entry.locations)
        return "file", data[:entry.size], entry.mode or DEFAULT_MODE, entry.mtime_ns == 0

    return {path: describe_entry(entry) for path, entry in remote.client.walk(root)}


def get_outcome(call):
    """Distinguishes no errors: the kernel and the service check their causes in other orders."""
    try:
        return call()
    except OSError as error:
        assert error.errno not in (errno.EAGAIN, errno.ETIMEDOUT, errno.EIO)
        return OSError


def get_target_size(path):
    """A directory has the size 0 in Ridgeway."""
    return os.path.getsize(path) if os.path.isfile(path) else 0


def describe_items(system, items):
    return sorted((item["name"], item["type"],
                   0 if system is LOCAL and os.path.isdir(item["name"]) else item["size"])
                  for item in items)


def write_file(system, path, mode, data):
    with system.open(path, mode) as file:
        file.write(data)


def remove_local_path(path):
    """The path may lead through a link that is itself removed."""
    path = f"{os.path.realpath(os.path.dirname(path))}/{os.path.basename(path)}"
    shutil.rmtree(path) if os.path.isdir(path) and not os.path.islink(path) else os.remove(path)


class Model:
    def __init__(self, remote, root, seed):
        self.remote, self.root = remote, root
        self.generator = random.Random(seed)
        self.tree = {}
        self.linked_change_count = 0
        os.mkdir(root)
        remote.mkdir(root)

    def choose_path(self):
        """Mostly follows existing names, through links too."""
        path = self.root
        for _ in range(self.generator.randint(1, 4)):
            is_directory = os.path.isdir(path)
            if not is_directory and self.generator.random() < 0.9:
                break
            names = sorted(os.listdir(path)) if is_directory else []
            path += "/" + self.generator.choice(names if names and self.generator.random() < 0.6
                                                else NAMES)
        return path

    def is_inside(self, path):
        """A moved relative link can lead out of the tree, where the two sides differ."""
        return f"{os.path.realpath(path)}/".startswith(f"{self.root}/")

    def compare(self, name, path, call, local_call=None):
        expected = get_outcome(local_call or (lambda: call(LOCAL)))
        assert get_outcome(lambda: call(self.remote)) == expected, (name, path, self.tree)

    def change(self, name, path, call, local_call=None):
        has_link = os.path.realpath(path) != path
        self.compare(name, path, call, local_call)
        tree = describe_local_tree(self.root)
        assert describe_remote_tree(self.remote, self.root) == tree, (name, path, self.tree)
        self.linked_change_count += has_link and tree != self.tree
        self.tree = tree

    def has_missing_parent(self, path):
        """Ridgeway's writers create missing parents, also those that a link names."""
        try:
            os.stat(os.path.dirname(os.path.realpath(path)))
            os.stat(os.path.dirname(path))
        except OSError as error:
            return error.errno == errno.ENOENT
        return False

    def create_link(self, path):
        target = self.choose_path()
        if self.generator.random() < 0.6:
            target = os.path.relpath(target, os.path.realpath(os.path.dirname(path)))
        self.change("symlink", path, lambda system: system.symlink(target, path),
                    lambda: os.symlink(target, path))

    def create_directory(self, path):
        exist_ok = self.generator.random() < 0.7
        if not self.has_missing_parent(path) or os.path.realpath(path) == path:
            self.change("makedirs", path, lambda system: system.makedirs(path, exist_ok=exist_ok))

    def write_file(self, path):
        mode = self.generator.choice(["wb", "wb", "ab", "xb"])
        data = self.generator.randbytes(self.generator.randint(1, 50))
        if not self.has_missing_parent(path):
            self.change(mode, path, lambda system: write_file(system, path, mode, data))

    def change_mode(self, path):
        mode = self.generator.choice([0o600, 0o640, 0o755])
        if not os.path.isdir(path):
            self.change("chmod", path, lambda system: system.chmod(path, mode))

    def touch_file(self, path):
        if os.path.isfile(path):
            os.utime(path, (0, 0))
            self.remote.client.update(os.path.realpath(path), mtime_ns=0)
            self.change("touch", path, lambda system: system.touch(path, truncate=False),
                        lambda: os.utime(path))

    def remove_path(self, path):
        if not os.path.lexists(path):  # It would be a pattern.
            return
        name = self.generator.choice(["rm", "rm_file", "rmdir"])
        if name == "rm":
            # A limit that no tree reaches takes the other way through Ridgeway's `rm`.
            maxdepth = self.generator.choice([None, 100])
            self.change(name, path, lambda system: system.rm(path, True, maxdepth),
                        lambda: remove_local_path(path))
        else:
            self.change(name, path, lambda system: getattr(system, name)(path))

    def move_path(self, path):
        target = self.choose_path()
        destination = f"{target}/{os.path.basename(path)}" if os.path.isdir(target) else target
        if (os.path.lexists(path) and target != path and self.is_inside(target)
                and os.path.realpath(target) != os.path.realpath(path)
                and not self.has_missing_parent(destination)):
            self.change(f"mv to {target}", path, lambda system: system.mv(path, target),
                        lambda: os.rename(path, destination))

    def read_path(self, path):
        for name in ("exists", "lexists", "isdir", "isfile", "cat_file"):
            self.compare(name, path, lambda system: getattr(system, name)(path))
        self.compare("islink", path, lambda system: system.islink(path),
                     lambda: os.path.islink(path))
        self.compare("info", path, lambda system: normalize_result(system.info(path)))
        paths = [other for other in (self.choose_path() for _ in range(8))
                 if os.path.isfile(other) and self.is_inside(other)] + [path]
        if not os.path.isdir(path):
            self.compare("sizes", paths, lambda system: system.sizes(paths))

    def list_directory(self, path):
        if not os.path.isdir(path) or not all(map(self.is_inside, self.tree)):
            return
        self.compare("ls", path, lambda system: describe_items(system, system.ls(path, True)))
        for maxdepth in (None, 2):
            self.compare("find", path, lambda system: describe_items(
                system, system.find(path, maxdepth, withdirs=True, detail=True).values()))
            self.compare("du", path, lambda system: system.du(path, maxdepth=maxdepth),
                         lambda: sum(map(get_target_size, LOCAL.find(path, maxdepth))))
        if "*" not in path and "?" not in path:
            for pattern in ("*", "*/a", "**/b"):
                self.compare(f"glob {pattern}", path, lambda system: describe_items(
                    system, system.glob(f"{path}/{pattern}", detail=True).values()))

    def run_step(self):
        steps = [self.create_link, self.create_directory, self.write_file, self.change_mode,
                 self.touch_file, self.remove_path, self.move_path, self.read_path,
                 self.list_directory]
        (step,) = self.generator.choices(steps, [6, 4, 6, 2, 2, 2, 2, 3, 3])
        path = self.choose_path()
        if step == self.list_directory:
            path = os.path.dirname(path)
        if self.is_inside(path):
            step(path)


@pytest.fixture
def default_umask():
    former_umask = os.umask(0o666 & ~DEFAULT_MODE)
    yield
    os.umask(former_umask)


@pytest.mark.usefixtures("default_umask")
@pytest.mark.parametrize("seed", range(int(os.environ.get("RIDGEWAY_LINK_MODEL_SEED_COUNT", 8))))
def test_random_calls(file_system, tmp_path, seed):
    model = Model(file_system, str(tmp_path.resolve() / "root"), seed)
    for _ in range(STEP_COUNT):
        model.run_step()
    assert model.linked_change_count > 0
