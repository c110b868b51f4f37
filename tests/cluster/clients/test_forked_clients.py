"""A forked child can continue its parent's work, whatever has changed since the client opened."""

import multiprocessing
import os
import shutil
import socket
import subprocess
import sys

import pytest
import ridgeway

from local_cluster import get_program_path, run_program, wait_until
from test_silent_seeds import SILENT_RESOLVER, write_config

# The second argument, if there is one, is the address of the seed's name at the time of the fork.
FORKING_SOURCE = """
import os, sys, ridgeway
os.environ["RIDGEWAY_TEST_RESOLVED_ADDRESS"] = "127.0.0.1"
client = ridgeway.Client(sys.argv[1], timeout=20)
client.lookup("/")
del os.environ["RIDGEWAY_TEST_RESOLVED_ADDRESS"]
if sys.argv[2:]:
    os.environ["RIDGEWAY_TEST_RESOLVED_ADDRESS"] = sys.argv[2]
path = f"/child-of-{os.getpid()}"
if os.fork() == 0:
    client.create(path)
    os._exit(0)
assert os.wait()[1] == 0
client.delete(path)
"""


def run_forking_client(cluster, *arguments):
    config_path = write_config(cluster, [f"localhost:{cluster.base_port}"])
    result = subprocess.run([sys.executable, "-c", FORKING_SOURCE, config_path, *arguments],
                            env=os.environ | SILENT_RESOLVER | {"RIDGEWAY_CACHE_DIRECTORY": ""},
                            capture_output=True, text=True, timeout=120)
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("arguments", [[], [""]], ids=["silent", "failing"])
def test_child_needs_no_name_server(cluster, arguments):
    run_forking_client(cluster, *arguments)


def test_child_uses_the_nodes_of_its_parent_if_the_seeds_are_silent(cluster):
    with socket.create_server(("127.0.0.2", cluster.base_port)):
        run_forking_client(cluster, "127.0.0.2")


# Each trial is a process in which nothing of the library has run yet.
FORK_DURING_OPEN_SOURCE = """
import os, signal, sys, threading, time, ridgeway
def run_in_children(function, count):
    pids = []
    for _ in range(count):
        if (pid := os.fork()) == 0:
            os._exit(function())
        pids.append(pid)
    return any([os.waitpid(pid, 0)[1] for pid in pids])
def look_up_root():
    signal.alarm(30)
    return not ridgeway.Client(sys.argv[1], timeout=20).lookup("/")
def run_trial():
    threading.Thread(target=ridgeway.Client, args=[sys.argv[1]]).start()
    time.sleep(trial_index % 20 * 1e-4)
    return run_in_children(look_up_root, 6)
deadline = time.monotonic() + 15
for trial_index in range(300):
    assert time.monotonic() > deadline or not run_in_children(run_trial, 1)
"""


def test_fork_while_another_thread_opens_the_first_client(cluster):
    config_path = write_config(cluster, [f"localhost:{cluster.base_port}",
                                         f"127.0.0.1:{cluster.base_port}"])
    subprocess.run([sys.executable, "-c", FORK_DURING_OPEN_SOURCE, config_path], check=True,
                   timeout=120)


def test_child_stays_if_the_seeds_name_a_restored_copy(create_cluster):
    cluster = create_cluster(node_count=1)
    cluster.run("backup", cluster.directory / "backup")
    address = f"127.0.0.2:{cluster.base_port}"
    node_path = cluster.directory / "copy.toml"
    node_path.write_text(f'data_directory = "copy"\ncredentials_file = "credentials/node.pem"\n'
                         f'listen_address = "{address}"\nmetrics_address = "127.0.0.1:0"\n')
    run_program("ridgewayd", "--config", node_path, "--bootstrap")
    with subprocess.Popen([get_program_path("ridgewayd"), "--config", node_path]) as node:
        try:
            command = ["ridgeway", "--config", write_config(cluster, [address])]
            wait_until(
                lambda: not run_program(*command, "ls", "/", expected_status=None).returncode,
                "the copy serves")
            run_program(*command, "restore", cluster.directory / "backup")
            run_forking_client(cluster, "127.0.0.2")
        finally:
            node.kill()


def test_child_needs_no_credentials_file(cluster, tmp_path):
    credentials_path = tmp_path / "job.pem"
    shutil.copy(cluster.directory / "credentials" / "admin.pem", credentials_path)
    config_path = tmp_path / "job.toml"
    config_path.write_text(f'credentials = "job.pem"\nseeds = ["127.0.0.1:{cluster.base_port}"]\n')
    client = ridgeway.Client(config_path)
    credentials_path.unlink()
    worker = multiprocessing.get_context("fork").Process(target=client.lookup, args=["/"])
    worker.start()
    worker.join()
    assert worker.exitcode == 0
