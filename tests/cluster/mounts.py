"""Mounts for tests. A mount's process has a time limit, so that no system call can hang."""

from __future__ import annotations

import contextlib
import functools
import itertools
import os
import resource
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

import pytest

import ridgeway
from local_cluster import get_program_path, wait_until
from ridgeway.object_store import FsspecObjectStore

MOUNT_TIMEOUT_S = 400


@functools.cache
def find_fuse_problem():
    """Returns why this machine cannot mount, or None. It runs no part of Ridgeway."""
    if not os.access("/dev/fuse", os.R_OK | os.W_OK):
        return "/dev/fuse is not accessible"
    if not (shutil.which("fusermount3") and shutil.which("bindfs")):
        return "fusermount3 or bindfs is not installed"
    with tempfile.TemporaryDirectory() as source, tempfile.TemporaryDirectory() as mount_point:
        result = subprocess.run(["bindfs", "--no-allow-other", source, mount_point], timeout=60,
                                capture_output=True, text=True)
        if result.returncode != 0:
            return result.stderr.strip()
        unmount(mount_point)
    return None


def require_fuse():
    if problem := find_fuse_problem():
        pytest.skip(f"needs FUSE: {problem}")


def unmount(path):
    subprocess.run(["fusermount3", "-u", "-z", "-q", path], timeout=60)


def is_mounted(path):
    return f" {path} fuse.ridgeway " in Path("/proc/self/mounts").read_text()


class Mount:
    def __init__(self, config_path, path, arguments, command_prefix=()):
        self.path = path
        self.log_path = path.with_suffix(".log")
        path.mkdir()
        with open(self.log_path, "w") as log:
            self.process = subprocess.Popen(
                ["timeout", "--signal", "KILL", str(MOUNT_TIMEOUT_S), *command_prefix,
                 get_program_path("ridgeway"), "mount", path, "--foreground",
                 "--config", config_path, *map(str, arguments)],
                stderr=log, stdin=subprocess.DEVNULL, start_new_session=True)
        self.is_killed = False

    def __truediv__(self, name):
        return self.path / name

    def __fspath__(self):
        return str(self.path)

    def wait_until_mounted(self):
        wait_until(lambda: is_mounted(self.path) or self.process.poll() is not None, "the mount")
        assert is_mounted(self.path), self.log_path.read_text()

    def get_pid(self):
        return int(Path(f"/proc/{self.process.pid}/task/{self.process.pid}/children").read_text())

    def kill(self):
        self.is_killed = True
        if self.process.poll() is None:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.process.pid, signal.SIGKILL)
        self.process.wait()

    def close(self):
        unmount(self.path)
        try:
            # An open file, or another test's mount namespace, can keep the mount in use.
            with contextlib.suppress(OSError, ValueError):
                os.kill(self.get_pid(), signal.SIGTERM)
            assert self.process.wait(timeout=60) == 0 or self.is_killed
        finally:
            self.kill()
            print(self.log_path.read_text()[-4000:])


@contextlib.contextmanager
def manage_mounts(cluster, root_path, tmp_path):
    """Yields a function that mounts `root_path`, with the object store `tmp_path`/objects."""
    require_fuse()
    numbers = itertools.count()
    with contextlib.ExitStack() as stack:
        def create(*arguments, store=tmp_path / "objects", config_path=cluster.config_path,
                   command_prefix=()):
            arguments += ("--root", root_path) + (("--object-store", store) if store else ())
            if "--timeout" not in arguments:
                arguments += ("--timeout", 60)
            mount = Mount(config_path, tmp_path / f"mount-{next(numbers)}", arguments,
                          command_prefix)
            stack.callback(mount.close)
            mount.wait_until_mounted()
            return mount

        yield create


@pytest.fixture
def create_mount(cluster, directory, tmp_path):
    with manage_mounts(cluster, directory, tmp_path) as create:
        yield create


@pytest.fixture
def mount(create_mount):
    return create_mount()


@pytest.fixture
def other_mount(create_mount):
    """Stands for another host."""
    return create_mount("--directory-ttl", 0)


@pytest.fixture
def client(cluster):
    return ridgeway.Client(cluster.config_path, timeout=60)


@contextlib.contextmanager
def expect_errno(*error_numbers):
    with pytest.raises(OSError) as caught:
        yield
    assert caught.value.errno in error_numbers, caught.value


@contextlib.contextmanager
def fill_store(mount, free_bytes=0):
    """The mount's writes beyond the offset `free_bytes` of an object fail with ENOSPC."""
    former = resource.prlimit(mount.get_pid(), resource.RLIMIT_FSIZE)
    resource.prlimit(mount.get_pid(), resource.RLIMIT_FSIZE, (free_bytes, former[1]))
    try:
        yield
    finally:
        resource.prlimit(mount.get_pid(), resource.RLIMIT_FSIZE, former)


@contextlib.contextmanager
def refuse_commits(client, directory):
    """Publications below `directory` fail with EROFS."""
    client.seal_tree(directory)
    try:
        yield
    finally:
        client.unseal_tree(directory)


def append_bytes(path, data):
    with open(path, "ab") as file:
        file.write(data)


def list_objects(tmp_path):
    """Includes the staged objects."""
    return [path for path in (tmp_path / "objects").rglob("*") if path.is_file()]


def store_objects(tmp_path, *contents):
    store = FsspecObjectStore(tmp_path / "objects")
    locations = []
    for data in contents:
        location, writer = store.create_object()
        writer.write(data)
        writer.close()
        locations.append(location)
    return locations


def delete_objects(tmp_path, locations):
    for location in locations:
        FsspecObjectStore(tmp_path / "objects").delete_object(location)
