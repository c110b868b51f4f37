"""One reachable seed is enough, whatever the other seeds and the name server do."""

import contextlib
import json
import os
import signal
import socket
import subprocess
import sys

import pytest

from local_cluster import BUILD_DIRECTORY, run_program, wait_until

SILENT_RESOLVER = {
    "LD_PRELOAD": str(BUILD_DIRECTORY / "tests" / "silent_resolver" / "libsilent_resolver.so"),
    "ASAN_OPTIONS": "verify_asan_link_order=0"}


def write_config(cluster, seeds):
    path = cluster.directory / "seeds.toml"
    path.write_text(f'credentials = "credentials/admin.pem"\nseeds = {json.dumps(seeds)}\n')
    return path


@pytest.mark.parametrize("command",
                         ["lookup /", "credentials rotate-ticket-keys --retire-previous"])
def test_one_seed_among_many_silent_ones(cluster, command):
    with contextlib.ExitStack() as stack:
        ports = [stack.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1]
                 for _ in range(40)]
        config_path = write_config(cluster,
                                   [f"127.0.0.1:{port}" for port in (*ports, cluster.base_port)])
        for _ in range(5):
            run_program("ridgeway", "--config", config_path, *command.split(),
                        environment={"RIDGEWAY_CACHE_DIRECTORY": ""})


def test_client_does_not_wait_for_the_name_server(cluster):
    config_path = write_config(cluster, ["localhost:1", f"127.0.0.1:{cluster.base_port}"])
    run_program("ridgeway", "--config", config_path, "lookup", "/", environment=SILENT_RESOLVER,
                timeout_s=60)
    config_path = write_config(cluster, ["localhost:1"])
    result = run_program("ridgeway", "--config", config_path, "--timeout", 1, "lookup", "/",
                         environment=SILENT_RESOLVER, timeout_s=60, expected_status=1)
    assert "no name server answered" in result.stderr


INTERRUPTED_OPEN_SOURCE = """
import os, signal, sys, threading, ridgeway
signal.signal(signal.SIGINT, signal.default_int_handler)
threading.Timer(float(sys.argv[3]), os.kill, [os.getpid(), signal.SIGINT]).start()
getattr(ridgeway, sys.argv[2])(sys.argv[1], timeout=600)
"""


# A thread sends the signal, so the client must release the GIL too.
@pytest.mark.parametrize("class_name, delay_s", [("Client", 0.3), ("AsyncClient", 1.5)])
def test_signal_ends_the_wait_for_the_name_server(cluster, class_name, delay_s):
    result = subprocess.run(
        [sys.executable, "-c", INTERRUPTED_OPEN_SOURCE, write_config(cluster, ["localhost:1"]),
         class_name, str(delay_s)],
        env=os.environ | SILENT_RESOLVER, capture_output=True, text=True, timeout=30)
    assert result.stderr.endswith("KeyboardInterrupt\n")


# No thread can start once the default stack exceeds the address space. Unlike RLIMIT_NPROC, that
# applies to root too.
THREAD_LIMIT_SOURCE = """
import asyncio, ctypes, inspect, sys, ridgeway
client = getattr(ridgeway, sys.argv[2])(sys.argv[1], timeout=4)
loop = asyncio.new_event_loop()
libc, attributes = ctypes.CDLL(None), ctypes.create_string_buffer(256)
assert libc.pthread_attr_init(attributes) == 0
assert libc.pthread_attr_setstacksize(attributes, ctypes.c_size_t(1 << 60)) == 0
assert libc.pthread_setattr_default_np(attributes) == 0
for _ in sys.stdin:
    try:
        result = client.lookup("/")
        if inspect.isawaitable(result):
            loop.run_until_complete(result)
        print("ok", flush=True)
    except ridgeway.UnavailableError:
        print("unavailable", flush=True)
"""


@pytest.mark.parametrize("class_name", ["Client", "AsyncClient"])
def test_client_at_a_thread_limit_survives_an_outage(create_cluster, class_name):
    cluster = create_cluster(node_count=1)
    config_path = write_config(cluster, [f"localhost:{cluster.base_port}"])
    with contextlib.ExitStack() as stack:
        process = stack.enter_context(subprocess.Popen(
            [sys.executable, "-c", THREAD_LIMIT_SOURCE, config_path, class_name],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
        stack.callback(process.kill)

        def look_up_root():
            print(file=process.stdin, flush=True)
            return process.stdout.readline().strip()

        wait_until(lambda: look_up_root() == "ok", "a lookup before the outage")
        os.kill(cluster.get_node_pid(1), signal.SIGSTOP)
        outcome = look_up_root()  # The client tries to resolve its seed again.
        os.kill(cluster.get_node_pid(1), signal.SIGCONT)
        assert outcome == "unavailable"
        wait_until(lambda: look_up_root() == "ok", "a lookup after the outage")


def test_node_joins_without_the_name_server(create_cluster):
    cluster = create_cluster()
    cluster.stop_nodes(3)
    node_directory = cluster.get_node_directory(3)
    (node_directory / "data").rename(node_directory / "lost-data")
    config_path = node_directory / "node.toml"
    config_path.write_text(config_path.read_text().replace("seeds = [", 'seeds = ["localhost:1",'))
    assert "localhost" in config_path.read_text()
    run_program("ridgeway", "cluster", "start", "--directory", cluster.directory,
                environment=SILENT_RESOLVER)
    assert 4 in [node["id"] for node in cluster.get_status()["nodes"]]
