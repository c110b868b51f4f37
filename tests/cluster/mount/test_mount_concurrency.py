"""A mount beside other clients, other processes of its host, and their signals."""

import errno
import os
import signal
import stat
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from local_cluster import wait_until
from mounts import (client, create_mount, delete_objects, list_objects, mount, other_mount,
                    store_objects)

__all__ = ["client", "create_mount", "mount", "other_mount"]  # Fixtures.


def test_stat_is_linearizable_beside_other_calls_of_stat(mount, client, directory):
    client.create(f"{directory}/file")
    is_done = threading.Event()

    def repeat_stat():
        while not is_done.is_set():
            os.stat(mount / "file")

    with ThreadPoolExecutor(8) as pool, ExitStack() as stack:
        stack.callback(is_done.set)
        tasks = [pool.submit(repeat_stat) for _ in range(8)]
        for value in range(400):
            client.update(f"{directory}/file", mtime_ns=value, mode=value)
            result = os.stat(mount / "file")
            assert (result.st_mtime_ns, stat.S_IMODE(result.st_mode)) == (value, value)
    assert [task.result() for task in tasks] == [None] * 8


def create_file(path, flags=os.O_EXCL):
    """Unlike the built-in `open`, os.open is not followed by an fstat, which could fail instead."""
    try:
        descriptor = os.open(path, os.O_CREAT | os.O_RDONLY | flags, 0o600)
    except OSError as error:
        return errno.errorcode[error.errno]
    os.close(descriptor)
    return "created"


@pytest.mark.parametrize("options", [[], ["--file-ttl", 600]])
def test_open_returns_the_outcome_of_its_create(create_mount, client, directory, options):
    mount = create_mount(*options)
    for index in range(100):
        assert create_file(mount / str(index)) == "created"
        assert client.lookup(f"{directory}/{index}").id == os.stat(mount / str(index)).st_ino
    (mount / "sealed").mkdir()
    client.seal_tree(f"{directory}/sealed")
    assert [create_file(mount / "sealed/file", flags) for flags in (0, os.O_EXCL)] == ["EROFS"] * 2
    assert not (mount / "sealed/file").exists()


@pytest.mark.parametrize("flags, loser_result", [(os.O_EXCL, "EEXIST"), (0, "created")])
def test_concurrent_creates_of_two_hosts(mount, other_mount, flags, loser_result):
    with ThreadPoolExecutor(8) as pool:
        for index in range(100):
            paths = [mount / str(index), other_mount / str(index)] * 3
            creates = [pool.submit(create_file, path, flags) for path in paths]
            modes = [pool.submit(lambda path: path.exists() and path.stat().st_mode, path)
                     for path in paths[:2]]
            assert sorted(task.result() for task in creates) == [loser_result] * 5 + ["created"]
            assert {task.result() for task in modes} <= {False, stat.S_IFREG | 0o600}


@pytest.mark.parametrize("is_published", [False, True])
def test_appender_follows_its_hosts_rename_after_another_hosts_append(mount, other_mount,
                                                                      is_published):
    with open(mount / "log", "ab", 0) as file:
        file.write(b"a")
        with open(other_mount / "log", "ab") as other_file:
            other_file.write(b"b")
        if is_published:
            os.fsync(file.fileno())
        os.rename(mount / "log", mount / "log.1")
        assert (other_mount / "log.1").read_bytes() == b"ba"
        file.write(b"c")
    assert (other_mount / "log.1").read_bytes() == b"bac"


def test_appender_outlives_its_hosts_unlink_after_another_hosts_append(mount, other_mount):
    with open(mount / "log", "ab", 0) as file:
        file.write(b"a")
        with open(other_mount / "log", "ab") as other_file:
            other_file.write(b"b")
        os.unlink(mount / "log")
        assert os.fstat(file.fileno()).st_nlink == 0
    assert os.listdir(other_mount) == []


@pytest.mark.parametrize("change, expected", [
    (lambda file: file.write(b"D"), b"Data"), (lambda file: file.truncate(2), b"da")])
@pytest.mark.parametrize("is_repaired_first", [True, False])
def test_writer_follows_a_repair(mount, other_mount, client, directory, tmp_path, change, expected,
                                 is_repaired_first):
    lost, repaired = store_objects(tmp_path, b"data", b"data")
    client.create(f"{directory}/file", size=4, locations=[lost])
    with open(mount / "file", "r+b", 0) as file:
        if not is_repaired_first:
            change(file)
        client.update(f"{directory}/file", locations=[repaired])
        delete_objects(tmp_path, [lost])
        if is_repaired_first:
            change(file)
    assert (other_mount / "file").read_bytes() == expected


def test_appender_outlives_the_objects_that_another_host_has_replaced(mount, other_mount, client,
                                                                      directory, tmp_path):
    (mount / "log").write_bytes(b"old")
    with open(mount / "log", "ab", 0) as file:
        former_locations = client.lookup(f"{directory}/log").locations
        (other_mount / "log").write_bytes(b"other")
        delete_objects(tmp_path, former_locations)
        file.write(b"1")
        file.write(b"2")
    assert (other_mount / "log").read_bytes() == b"other12"


def run_writer(path, mode, statement):
    """Returns the exit status of a process that writes b"new", and then runs `statement`."""
    return subprocess.run([sys.executable, "-c", f"""
import os, signal, threading, time
file = open({str(path)!r}, {mode!r}, 0)
file.write(b"new")
threading.Thread(target=time.sleep, args=[600], daemon=True).start()
{statement}"""], timeout=120).returncode


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
def test_killed_overwrite_leaves_the_former_contents(mount, other_mount, tmp_path, signal_number):
    (mount / "file").write_bytes(b"former")
    assert run_writer(mount / "file", "wb", f"os.kill(os.getpid(), {signal_number:d})") < 0
    assert [(each / "file").read_bytes() for each in (mount, other_mount)] == [b"former"] * 2
    wait_until(lambda: len(list_objects(tmp_path)) == 1, "the removal of the staged object")


@pytest.mark.parametrize("former, mode, statement, expected", [
    (b"", "wb", "os.kill(os.getpid(), 9)", b"new"),
    (b"former", "ab", "os.kill(os.getpid(), 9)", b"formernew"),
    (b"former", "r+b", "os.kill(os.getpid(), 9)", b"newmer"),
    (b"former", "wb", "os.fsync(file.fileno()); file.write(b'er'); os.kill(os.getpid(), 9)",
     b"newer"),
    (b"former", "wb", "os._exit(1)", b"new"),
    (b"former", "wb", "os.execv('/bin/true', ['true'])", b"new"),
    (b"former", "wb", "os.fork() or os.kill(os.getpid(), 9); os.wait(); file.write(b'er')",
     b"newer")])
def test_other_writes_outlive_their_process(mount, other_mount, former, mode, statement, expected):
    (mount / "file").write_bytes(former)
    run_writer(mount / "file", mode, statement)
    assert (other_mount / "file").read_bytes() == expected


@pytest.mark.parametrize("header", ["", "header "])
def test_child_continues_the_overwrite_of_a_killed_launcher(mount, other_mount, header):
    (mount / "log").write_bytes(b"former")
    launcher = subprocess.Popen([sys.executable, "-c", f"""
import os, subprocess
log = open({str(mount / "log")!r}, "w")
print(end={header!r}, file=log, flush=True)
subprocess.Popen(["cat"], stdout=log)
os.kill(os.getpid(), 15)"""], stdin=subprocess.PIPE, stderr=subprocess.PIPE)
    assert launcher.wait(timeout=120) < 0
    launcher.stdin.write(b"result")
    launcher.stdin.close()
    with launcher.stderr:
        assert launcher.stderr.read() == b""
    wait_until(lambda: (other_mount / "log").read_text() == f"{header}result", "the child's output")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the child may still continue it")
def test_killed_overwrite_ends_before_the_exit_of_a_child(mount):
    (mount / "file").write_bytes(b"former")
    read_end, write_end = os.pipe()
    with open(read_end) as reader, open(write_end, "w"):
        assert subprocess.run([sys.executable, "-c", f"""
import os
file = open({str(mount / "file")!r}, "wb", 0)
file.write(b"new")
os.kill(os.getpid(), 9) if os.fork() else os.read(0, 1)"""], stdin=reader).returncode < 0
        assert (mount / "file").read_bytes() == b"former"
        os.rename(mount / "file", mount / "previous")


def test_appender_follows_two_repairs(mount, other_mount, client, directory, tmp_path):
    locations = store_objects(tmp_path, *[b"data"] * 3)
    client.create(f"{directory}/file", size=4, locations=locations[:1])
    with open(mount / "file", "ab", 0) as file:
        file.write(b" and more")
        client.update(f"{directory}/file", locations=locations[1:2])
        os.stat(mount / "file")
        client.update(f"{directory}/file", locations=locations[2:])
        delete_objects(tmp_path, locations[:2])
    assert (other_mount / "file").read_bytes() == b"data and more"
