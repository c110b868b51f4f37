"""The locks of one mount behave as those of a local file system, whichever versions are open."""

import fcntl
import os
import random
import select
import signal
import struct
from contextlib import ExitStack
from pathlib import Path

import pytest

from file_process import FileProcess
from local_cluster import wait_until
from mounts import append_bytes, create_mount, list_objects, mount, other_mount

__all__ = ["create_mount", "mount", "other_mount"]  # Fixtures.

FLOCK_FORMAT = "hhqqi4x"


@pytest.fixture
def open_in_process():
    with ExitStack() as stack:
        def create(path):
            process = stack.enter_context(FileProcess())
            assert process.run_call("open", str(path), os.O_RDWR | os.O_CREAT) is None
            return process

        yield create


def start_lock_wait(process, mount, *call):
    """Returns when the mount has received the request."""
    def is_waiting():
        return ") S " in Path(f"/proc/{process.process.pid}/stat").read_text()

    process.start_call(*call)
    wait_until(is_waiting, "the request for the lock")
    os.statvfs(mount)
    assert not select.select([process.process.stdout], [], [], 0)[0]


@pytest.mark.parametrize("name", ["flock", "lockf"])
def test_lock_excludes_the_descriptors_of_other_versions(mount, other_mount, open_in_process, name):
    holder = open_in_process(mount / "file")
    assert holder.run_call(name, fcntl.LOCK_EX) is None
    append_bytes(other_mount / "file", b"other")
    waiter, third = open_in_process(mount / "file"), open_in_process(mount / "file")
    assert waiter.run_call(name, fcntl.LOCK_SH | fcntl.LOCK_NB) == "EAGAIN"
    start_lock_wait(waiter, mount, name, fcntl.LOCK_EX)
    holder.kill()
    assert waiter.get_result() is None
    assert third.run_call(name, fcntl.LOCK_EX | fcntl.LOCK_NB) == "EAGAIN"


@pytest.mark.parametrize("name", ["flock", "lockf"])
def test_signal_ends_the_wait_for_a_lock(mount, open_in_process, name):
    holder, waiter, third = (open_in_process(mount / "file") for _ in range(3))
    assert holder.run_call(name, fcntl.LOCK_EX) is None
    start_lock_wait(waiter, mount, name, fcntl.LOCK_EX)
    waiter.process.terminate()
    assert waiter.process.wait(timeout=60) == -signal.SIGTERM
    assert holder.run_call("close") is None
    assert third.run_call(name, fcntl.LOCK_EX | fcntl.LOCK_NB) is None


def test_mount_ends_while_a_process_waits_for_a_lock(mount, open_in_process):
    holder, waiter = (open_in_process(mount / "file") for _ in range(2))
    assert holder.run_call("flock", fcntl.LOCK_EX) is None
    start_lock_wait(waiter, mount, "flock", fcntl.LOCK_EX)
    os.kill(mount.get_pid(), signal.SIGTERM)
    assert mount.process.wait(timeout=60) == 0
    assert waiter.get_result() == "ENOTCONN"


def test_close_ends_a_flock_while_many_reads_are_pending(mount, other_mount, open_in_process,
                                                         tmp_path):
    read_count = 256  # The mount's threshold of congestion.
    (other_mount / "data").write_bytes(bytes(read_count << 16))
    object_path, = list_objects(tmp_path)
    object_path.unlink()
    os.mkfifo(object_path)  # To open it blocks.
    holder, other, reader = (open_in_process(mount / name) for name in ("lock", "lock", "data"))
    assert holder.run_call("flock", fcntl.LOCK_EX) is None
    try:
        for index in range(read_count):
            assert reader.run_call("posix_fadvise", index << 16, 1, os.POSIX_FADV_WILLNEED) is None
        assert holder.run_call("close") is None
        assert other.run_call("flock", fcntl.LOCK_EX | fcntl.LOCK_NB) is None
    finally:
        with open(object_path, "r+b", 0):
            object_path.unlink()


def test_deadlock_is_reported(mount, open_in_process):
    first, second = (open_in_process(mount / "file") for _ in range(2))
    assert [first.run_call("lockf", fcntl.LOCK_EX, 1, 0),
            second.run_call("lockf", fcntl.LOCK_EX, 1, 1)] == [None, None]
    start_lock_wait(first, mount, "lockf", fcntl.LOCK_EX, 1, 1)
    assert second.run_call("lockf", fcntl.LOCK_EX, 1, 0) in ("EDEADLK", "EDEADLOCK")
    assert second.run_call("close") is None
    assert first.get_result() is None


def test_random_locks_agree_with_a_local_file(mount, open_in_process, tmp_path):
    def run_call(process, path, call):
        if call == ("close",):
            return process.run_call(*call), process.run_call("open", str(path), os.O_RDWR)
        result = process.run_call(*call)
        # Of several conflicting locks, F_GETLK may return any.
        is_query = isinstance(result, bytes) and call[1] == fcntl.F_GETLK
        return struct.unpack(FLOCK_FORMAT, result)[0] == fcntl.F_UNLCK if is_query else result

    generator = random.Random(1)
    paths = [mount / "file", tmp_path / "local"]
    pairs = [[open_in_process(path) for path in paths] for _ in range(3)]
    for step in range(1500):
        command = generator.choice([fcntl.F_SETLK, fcntl.F_SETLK, fcntl.F_OFD_SETLK, fcntl.F_GETLK])
        types = [fcntl.F_RDLCK, fcntl.F_WRLCK] + [fcntl.F_UNLCK] * 2 * (command != fcntl.F_GETLK)
        record = struct.pack(FLOCK_FORMAT, generator.choice(types), os.SEEK_SET,
                             generator.randrange(20), generator.randrange(8), 0)
        operation = generator.choice([fcntl.LOCK_SH, fcntl.LOCK_EX, fcntl.LOCK_UN]) | fcntl.LOCK_NB
        call = generator.choices([("fcntl", command, record), ("flock", operation), ("close",),
                                  ("run_child",)], [20, 5, 2, 0.3])[0]
        actual, expected = (run_call(*item, call) for item in zip(generator.choice(pairs), paths))
        assert actual == expected, (step, call)


def test_query_returns_the_holder_and_its_merged_range(mount, open_in_process):
    holder, other = (open_in_process(mount / "file") for _ in range(2))
    assert [holder.run_call("lockf", fcntl.LOCK_SH, 5, start) for start in (10, 15)] == [None] * 2
    result = other.run_call("fcntl", fcntl.F_GETLK,
                            struct.pack(FLOCK_FORMAT, fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0))
    assert struct.unpack(FLOCK_FORMAT, result) == (
        fcntl.F_RDLCK, os.SEEK_SET, 10, 10, holder.process.pid)


@pytest.mark.xfail(strict=True, reason="the kernel keeps a directory's locks in its inode")
def test_lock_of_a_directory_outlives_another_hosts_rename(mount, other_mount):
    (mount / "staging/cache").mkdir(parents=True)
    with ExitStack() as stack:
        stack.callback(os.close, first := os.open(mount / "staging/cache", os.O_RDONLY))
        fcntl.flock(first, fcntl.LOCK_EX)
        os.rename(other_mount / "staging", other_mount / "final")
        stack.callback(os.close, second := os.open(mount / "final/cache", os.O_RDONLY))
        with pytest.raises(BlockingIOError):
            fcntl.flock(second, fcntl.LOCK_EX | fcntl.LOCK_NB)
