"""A publication takes each `write` with O_APPEND that has returned, and no part of any other."""

import mmap
import os
import re
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack

import pytest

from expected_failure import convert_setup_assertions
from local_cluster import wait_until
from mounts import append_bytes, create_mount, other_mount

__all__ = ["create_mount", "other_mount"]  # Fixtures.

RECORD_BYTES = 300_001
RECORD_COUNT = 150
STALL_TIME_S = 2.5
PID_NAMESPACE_PREFIX = ("unshare", "--pid", "--fork", "--kill-child")
APPENDER = """import sys
while True:
    with open(sys.argv[1], "ab") as file:
        file.write(sys.argv[2].encode())"""


@pytest.fixture(params=[(), PID_NAMESPACE_PREFIX], ids=["host", "pid_namespace"])
def log_path(request, create_mount):
    if subprocess.run([*request.param, "true"]).returncode != 0:
        pytest.skip("needs process namespaces")
    mount = create_mount(command_prefix=request.param)
    (mount / "log").touch()
    yield mount / "log"
    if request.param:
        mount.kill()  # `unshare` does not forward SIGTERM.


def assert_records_stay_whole(log_path, other_path, create_record, closes_duplicates):
    is_done = threading.Event()

    def close_duplicates():
        while closes_duplicates and not is_done.wait(0.001):
            os.close(os.dup(file.fileno()))

    with open(log_path, "ab", 0) as file, ThreadPoolExecutor(1) as pool, ExitStack() as stack:
        stack.callback(is_done.set)
        for path, text in ((log_path, ""), (other_path, "-")):
            process = stack.enter_context(subprocess.Popen([sys.executable, "-c", APPENDER, path,
                                                            text]))
            stack.callback(process.kill)
        task = pool.submit(close_duplicates)
        for _ in range(RECORD_COUNT):
            assert file.write(create_record()) == RECORD_BYTES
            os.fsync(file.fileno())
    task.result()
    lengths = [len(run) for run in re.findall(b"\0+", other_path.read_bytes())]
    assert sum(lengths) == RECORD_BYTES * RECORD_COUNT
    assert [length for length in lengths if length % RECORD_BYTES] == []


def test_close_in_another_thread_splits_no_append(log_path, other_mount):
    assert_records_stay_whole(log_path, other_mount / "log", lambda: bytes(RECORD_BYTES), True)


def test_page_fault_splits_no_append(create_mount, other_mount):
    """No page of a new anonymous mapping is resident."""
    assert_records_stay_whole(create_mount() / "log", other_mount / "log",
                              lambda: mmap.mmap(-1, RECORD_BYTES), False)


@pytest.mark.parametrize("size", [10, 4095, 1 << 20])
@pytest.mark.parametrize("statement", ["sys.stdin.read()", "while True: pass"])
def test_close_publishes_the_append_of_another_thread(log_path, other_mount, size, statement):
    """The writer's thread sleeps or computes afterwards, and so makes no further request."""
    with subprocess.Popen([sys.executable, "-c", f"""
import os, sys, threading
descriptor, is_written = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND), threading.Event()
os.write(descriptor, b"-")
def close_duplicate():
    is_written.wait()
    print(os.close(os.dup(descriptor)), flush=True)
threading.Thread(target=close_duplicate).start()
os.write(descriptor, b"x" * {size})
is_written.set()
{statement}""", log_path], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout.readline() == b"None\n"
            assert os.stat(other_mount / "log").st_size == 1 + size
        finally:
            process.kill()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a timeout ends the append")
def test_stalled_append_stays_whole(create_mount, other_mount):
    """The end of the buffer is a mapping of a file whose mount is stopped."""
    path, source_mount, head = create_mount() / "log", create_mount(), bytes(4 << 20)
    (other_mount / "source").write_bytes(b"tail")
    with (open(path, "ab", 0) as file, open(source_mount / "source", "rb") as source,
          mmap.mmap(source.fileno(), 0, prot=mmap.PROT_READ) as tail,
          ThreadPoolExecutor(2) as pool):
        os.kill(source_mount.get_pid(), signal.SIGSTOP)
        try:
            write_task = pool.submit(os.writev, file.fileno(), [head, tail])
            with convert_setup_assertions():
                wait_until(lambda: os.fstat(file.fileno()).st_size, "the first request")
            time.sleep(STALL_TIME_S)
            if wait([pool.submit(os.close, os.dup(file.fileno()))], timeout=30).not_done:
                pytest.skip("this kernel's close waits for the write")
            append_bytes(other_mount / "log", b"-")
        finally:
            os.kill(source_mount.get_pid(), signal.SIGCONT)
        write_task.result()
    assert (other_mount / "log").read_bytes().index(b"-") in (0, len(head) + 4)
