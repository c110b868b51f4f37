"""The checkpoint example ends as a whole if one of its processes is killed."""

import contextlib
import os
import signal
import subprocess
import sys

import pytest

from local_cluster import REPOSITORY_ROOT, is_process_running, wait_until


@pytest.fixture
def processes(cluster, directory, tmp_path):
    """The example's main process and the ids of its writers, whose storage does not answer."""
    with subprocess.Popen([sys.executable, "-c", """
import os, time, checkpoint
def block_forever(storage_directory, locations):
    (storage_directory / str(os.getpid())).touch()
    time.sleep(600)
checkpoint.store_data = block_forever
checkpoint.main()
""", f"{directory}/step", "--config", cluster.config_path, "--ranks", "2", "--files-per-rank", "1",
                           "--storage-directory", tmp_path],
                          cwd=REPOSITORY_ROOT / "examples", start_new_session=True,
                          env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}) as process:
        try:
            wait_until(lambda: len(os.listdir(tmp_path)) == 2, "both writers store data")
            yield process, [int(name) for name in os.listdir(tmp_path)]
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)


def test_killed_writer_fails_the_attempt(cluster, directory, processes):
    process, writer_pids = processes
    os.kill(writer_pids[0], signal.SIGKILL)
    assert process.wait(timeout=30) == 1
    assert cluster.export_entries(directory) == {}


def test_writers_end_with_the_main_process(processes):
    process, writer_pids = processes
    process.kill()
    assert wait_until(lambda: not any(map(is_process_running, writer_pids)), "the writers exit", 30)
