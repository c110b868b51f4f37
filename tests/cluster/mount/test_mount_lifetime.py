"""No call of a mount waits for ever: after a fatal signal, or after the mount's death."""

import os
import select
import signal
from pathlib import Path

import pytest

from file_process import LIBC, FileProcess
from local_cluster import wait_until
from mounts import create_mount, mount
from node_pause import pause_nodes

__all__ = ["create_mount", "mount"]  # Fixtures.


def list_thread_states(pid):
    return [path.read_text().rpartition(")")[2].split()[0]
            for path in Path(f"/proc/{pid}/task").glob("*/stat")]


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_calls_fail_if_the_device_outlives_the_killed_mount(mount):
    """On older kernels, a thread that waits in an invalidation keeps /dev/fuse open like this."""
    pidfd_getfd = 438
    pid = mount.get_pid()
    os.statvfs(mount)  # It serves requests.
    number, = [int(path.name) for path in Path(f"/proc/{pid}/fd").iterdir()
               if os.path.realpath(path) == "/dev/fuse"]
    with FileProcess() as caller, open(os.pidfd_open(pid), "rb", 0) as process:
        with open(LIBC.syscall(pidfd_getfd, process.fileno(), number, 0), "rb", 0):
            mount.kill()
            caller.start_call("open", str(mount / "file"), os.O_RDONLY)
            assert select.select([caller.process.stdout], [], [], 60)[0]
            assert caller.get_result() in ("ENOTCONN", "ECONNABORTED")


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_fatal_signal_ends_a_lookup_during_an_outage(cluster, create_mount, is_interrupted):
    mount = create_mount("--timeout", 300, "--directory-ttl", 600)
    (mount / "file").touch()
    with FileProcess() as caller, pause_nodes(cluster):
        assert caller.run_call("open", os.devnull, os.O_RDONLY) is None  # It has started.
        caller.start_call("open", str(mount / "file"), os.O_RDONLY)
        wait_until(lambda: list_thread_states(caller.process.pid) != ["R"], "the lookup")
        os.statvfs(mount)  # The mount has received the earlier request.
        if is_interrupted:  # Python handles this signal. The kernel reports only the first one.
            caller.process.send_signal(signal.SIGINT)
            os.statvfs(mount)
        caller.process.kill()
        assert caller.process.wait(timeout=60) == -signal.SIGKILL
    assert (mount / "file").read_bytes() == b""
