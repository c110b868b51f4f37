"""Random system calls on two mounts give the results that they give on a local file system."""

import contextlib
import errno
import os
import random
import signal
import stat
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import wait_until
from mounts import create_mount, manage_mounts

__all__ = ["create_mount"]  # A fixture.

STEP_COUNT = int(os.environ.get("RIDGEWAY_MOUNT_STEP_COUNT", 2500))
FIRST_SEED = int(os.environ.get("RIDGEWAY_MOUNT_SEED", 1))

OPEN_FLAGS = [os.O_RDWR, os.O_RDWR | os.O_CREAT, os.O_RDWR | os.O_CREAT, os.O_RDONLY,
              os.O_RDWR | os.O_CREAT | os.O_EXCL, os.O_WRONLY | os.O_CREAT | os.O_TRUNC,
              os.O_WRONLY | os.O_CREAT | os.O_APPEND, os.O_RDWR | os.O_APPEND]


def describe_attributes(result):
    size = None if stat.S_ISDIR(result.st_mode) else result.st_size
    return oct(result.st_mode), result.st_uid, result.st_gid, size


def read_file(path):
    with open(path, "rb") as file:
        return file.read()


def set_time(path, time_ns):
    os.utime(path, ns=(time_ns, time_ns), follow_symlinks=False)
    return os.lstat(path).st_mtime_ns


def describe_tree(path):
    result = os.lstat(path)
    if stat.S_ISLNK(result.st_mode):
        return os.readlink(path)
    contents = ({name: describe_tree(f"{path}/{name}") for name in os.listdir(path)}
                if stat.S_ISDIR(result.st_mode) else read_file(path))
    return (describe_attributes(result), contents,
            {name: os.getxattr(path, name) for name in os.listxattr(path)})


class Caller:
    """Makes calls below `root`, and keeps its open files in numbered slots."""

    def __init__(self, root):
        self.root = root
        self.descriptors = {}

    def open_file(self, path, slot, flags):
        self.close_file(slot)
        self.descriptors[slot] = os.open(path, flags, 0o666)

    def close_file(self, slot):
        if slot in self.descriptors:
            os.close(self.descriptors.pop(slot))

    def close_files(self):
        for slot in list(self.descriptors):
            self.close_file(slot)

    def run_call(self, name, *arguments):
        calls = {
            "open": self.open_file, "close": self.close_file, "read_file": read_file,
            "describe_tree": describe_tree, "set_time": set_time,
            "listdir": lambda path: sorted(os.listdir(path)),
            "lstat": lambda path: describe_attributes(os.lstat(path)),
            "fstat": lambda descriptor: describe_attributes(os.fstat(descriptor)),
            "symlink": lambda path, target: os.symlink(target, path),
            "listxattr": lambda path: sorted(os.listxattr(path))}
        values = [f"{self.root}{item}" if isinstance(item, str) and item.startswith("/")
                  else self.descriptors[item[0]] if isinstance(item, list) else item
                  for item in arguments]
        try:
            return (calls.get(name) or getattr(os, name))(*values)
        except OSError as error:
            return errno.errorcode[error.errno]


def draw_call(generator):
    """A list stands for the descriptor in that slot."""
    def draw_path():
        return "".join("/" + generator.choice("abc") for _ in range(generator.choice([1, 1, 2, 3])))

    def draw_size():
        return generator.randrange(generator.choice([10, 10_000, 300_000]))

    slot = generator.randrange(3)
    path = draw_path()
    attribute = f"user.{generator.choice('xy')}"
    data = generator.randbytes(draw_size())
    return generator.choice([
        *[("open", path, slot, generator.choice(OPEN_FLAGS))] * 6, ("close", slot),
        *[("write", [slot], data), ("pwrite", [slot], data, draw_size()), ("fsync", [slot]),
          ("pread", [slot], draw_size(), draw_size())] * 2,
        ("ftruncate", [slot], draw_size()), ("truncate", path, draw_size()), ("fstat", [slot]),
        ("read_file", path), ("read_file", path), ("lstat", path), ("listdir", path),
        ("mkdir", path), ("rmdir", path), ("unlink", path), ("readlink", path),
        ("rename", path, draw_path()), ("rename", path, draw_path()),
        ("symlink", path, generator.choice(["a", "b/c", "missing"])),
        ("chmod", path, 0o700 | generator.randrange(0o100)),
        ("set_time", path, generator.randrange(2 * 10**18)),
        ("setxattr", path, attribute, data[:9], generator.randrange(3)),
        ("getxattr", path, attribute), ("removexattr", path, attribute), ("listxattr", path)])


def compare_random_calls(mounts, local_root, seed):
    """Closes all files before it changes to the other mount, as close-to-open requires."""
    generator = random.Random(seed)
    reference, callers = Caller(local_root), [Caller(mount.path) for mount in mounts]
    caller = callers[0]
    history = []
    try:
        for step in range(STEP_COUNT):
            if generator.random() < 0.03:
                reference.close_files()
                caller.close_files()
                caller = generator.choice(callers)
                assert describe_tree(caller.root) == describe_tree(local_root), history[-40:]
            call = draw_call(generator)
            if isinstance(call[1], list) and call[1][0] not in reference.descriptors:
                continue
            history.append([len(item) if isinstance(item, bytes) else item for item in call])
            assert caller.run_call(*call) == reference.run_call(*call), (step, history[-40:])
    finally:
        reference.close_files()
        caller.close_files()


@contextlib.contextmanager
def inject_node_faults(cluster, seed):
    generator = random.Random(seed)
    is_stopping = threading.Event()
    completed_faults = []

    def run_faults():
        while not is_stopping.wait(0.1):
            number = generator.choice(cluster.get_node_numbers())
            if generator.random() < 0.5:
                cluster.stop_nodes(number)
                is_stopping.wait(0.7)
                cluster.start()
            else:
                pid = cluster.get_node_pid(number)
                os.kill(pid, signal.SIGSTOP)
                is_stopping.wait(0.7)
                os.kill(pid, signal.SIGCONT)
            completed_faults.append(number)

    thread = threading.Thread(target=run_faults)
    thread.start()
    try:
        yield
    finally:
        is_stopping.set()
        thread.join()
    assert completed_faults


@pytest.mark.parametrize("mount_count, has_faults, options", [
    (2, True, ["--directory-ttl", 0]), (2, False, ["--directory-ttl", 0, "--max-cached-names", 1]),
    (1, False, []), (1, False, ["--file-ttl", 60])])
def test_random_calls(create_cluster, tmp_path, mount_count, has_faults, options):
    local_root = tmp_path / "local"
    local_root.mkdir()
    os.chmod(local_root, 0o755)
    if Caller(local_root).run_call("setxattr", "/", "user.x", b""):
        pytest.skip("the temporary directory has no extended attributes")
    os.removexattr(local_root, "user.x")
    seed = FIRST_SEED * 100 + len(options) + mount_count
    cluster = create_cluster()
    cluster.run("mkdir", "/root")
    cluster.run("admin", "split", "/root", "--fragments", 3)
    with manage_mounts(cluster, "/root", tmp_path) as create_mount:
        mounts = [create_mount(*options) for _ in range(mount_count)]
        with inject_node_faults(cluster, seed) if has_faults else contextlib.nullcontext():
            compare_random_calls(mounts, local_root, seed)


def run_concurrent_calls(roots, seed):
    """Returns the names of the calls that failed, with their errors."""
    def run_calls(index):
        generator = random.Random(seed * 100 + index)
        caller = Caller(roots[index % len(roots)])
        calls = [draw_call(generator) for _ in range(STEP_COUNT // 4)]
        results = [(call[0], caller.run_call(*call))
                   for call in calls + [("close", slot) for slot in range(3)]
                   if not isinstance(call[1], list) or call[1][0] in caller.descriptors]
        return {(name, result) for name, result in results
                if isinstance(result, str) and result.startswith("E")}

    with ThreadPoolExecutor(8) as pool:
        return set().union(*pool.map(run_calls, range(8)))


@pytest.mark.parametrize("options", [[], ["--file-ttl", 60, "--max-cached-names", 2]])
def test_concurrent_calls_on_one_mount_never_conflict(create_mount, options):
    mount = create_mount(*options)
    errors = run_concurrent_calls([mount.path], FIRST_SEED)
    assert {item for item in errors if item[1] in ("ESTALE", "EIO", "ETIMEDOUT")} == set()
    assert describe_tree(mount.path) == describe_tree(create_mount().path)


def test_concurrent_calls_on_two_mounts_lose_no_object(create_mount, tmp_path):
    mounts = [create_mount("--directory-ttl", 0.05) for _ in range(2)]
    errors = run_concurrent_calls([mount.path for mount in mounts], FIRST_SEED)
    assert {item for item in errors if item[1] in ("EIO", "ETIMEDOUT")} == set()
    expected_tree = describe_tree(create_mount().path)
    for mount in mounts:
        wait_until(lambda: Caller(mount.path).run_call("describe_tree", "/") == expected_tree,
                   "the expiry of cached directories")
    wait_until(lambda: not list(tmp_path.glob("objects/0/.staging/*")), "an empty staging area")
