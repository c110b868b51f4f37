"""The Python clients with threads, fork, signals and asyncio, as a data loader uses them."""

import asyncio
import multiprocessing
import os
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

import ridgeway


@pytest.fixture
def stopped_cluster(create_cluster):
    private_cluster = create_cluster(node_count=1)
    private_cluster.stop()
    return private_cluster


@pytest.fixture
def interrupt_handler():
    """A shell starts a background job with SIGINT ignored, and Python then installs no handler."""
    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    yield
    signal.signal(signal.SIGINT, previous_handler)


def create_files(client, prefix):
    for index in range(50):
        assert client.create(f"{prefix}-{index}") == client.lookup(f"{prefix}-{index}")


def run_script(source, *arguments):
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    return subprocess.run([sys.executable, "-c", source, *arguments], env=environment, timeout=60,
                          capture_output=True, text=True)


def test_threads_share_a_client(cluster, directory):
    client = ridgeway.Client(cluster.config_path, timeout=30)
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(lambda number: create_files(client, f"{directory}/{number}"), range(16)))
    assert client.get_disk_usage(directory).file_count == 16 * 50


def test_forked_children_have_their_own_identity(cluster, directory):
    """The children would otherwise reuse one sequence, and get one another's results."""
    client = ridgeway.Client(cluster.config_path, timeout=30)
    create_files(client, f"{directory}/before")
    entries = client.list(directory)
    next(entries)
    children = [multiprocessing.get_context("fork").Process(
        target=create_files, args=(client, f"{directory}/{number}")) for number in range(4)]
    with ThreadPoolExecutor(1) as executor:
        parent_work = executor.submit(create_files, client, f"{directory}/during")
        for child in children:
            child.start()
        parent_work.result()
    for child in children:
        child.join(60)
        assert child.exitcode == 0
    assert len(list(entries)) == 49
    assert client.get_disk_usage(directory).file_count == 6 * 50


def test_threads_of_a_forked_child_share_one_connection(cluster):
    """With two, a write would not invalidate the results that the other has cached."""
    client = ridgeway.Client(cluster.config_path)
    open_connection, barrier = client._open_connection, threading.Barrier(2)
    client._open_connection = lambda: (barrier.wait(60), open_connection())[1]

    def compare_connections():
        with ThreadPoolExecutor(2) as executor:
            first, second = executor.map(lambda _: client._get_connection(), range(2))
        assert first is second is client._get_connection()

    child = multiprocessing.get_context("fork").Process(target=compare_connections)
    child.start()
    child.join(120)
    assert child.exitcode == 0


def test_stopped_cluster_is_unavailable(stopped_cluster):
    with pytest.raises(ridgeway.UnavailableError, match="timed out after 0.3 s"):
        ridgeway.Client(stopped_cluster.config_path, timeout=0.3).create("/f")


def test_interrupt_ends_a_call_and_leaves_the_client_usable(stopped_cluster, interrupt_handler):
    """The timer's thread can run only because the call releases the GIL."""
    client = ridgeway.Client(stopped_cluster.config_path, timeout=600)
    with pytest.raises(KeyboardInterrupt):
        threading.Timer(0.2, os.kill, [os.getpid(), signal.SIGINT]).start()
        client.lookup_many(["/"] * 100)
    stopped_cluster.start()
    assert client.lookup("/").type == "directory"


def test_interpreter_exits_while_daemon_threads_wait(cluster):
    result = run_script("""
import sys, threading, time, ridgeway
client = ridgeway.Client(sys.argv[1])
def read_forever():
    while True:
        client.lookup("/")
for _ in range(4):
    threading.Thread(target=read_forever, daemon=True).start()
time.sleep(0.3)
""", cluster.config_path)
    assert (result.returncode, result.stderr) == (0, "")


def test_asyncio_operations(cluster, directory):
    async def run_operations():
        async with ridgeway.AsyncClient(cluster.config_path, timeout=30) as client:
            await client.mkdir(f"{directory}/a/b", parents=True)
            paths = [f"{directory}/a/{index}" for index in range(300)]
            entries = await asyncio.gather(*(client.create(path, size=1) for path in paths))
            assert await client.lookup_many(paths) == entries
            assert (await client.update(paths[0], size=2)).size == 2
            await client.rmdir(f"{directory}/a/b")
            assert len([entry async for entry in client.list(f"{directory}/a")]) == 300
            assert len([path async for path, _ in client.walk(directory)]) == 301
            assert await client.rename(paths[1], paths[2], replace=True) == entries[2]
            assert await client.delete(paths[2]) == entries[1]
            assert await client.delete_many(paths[3:]) == entries[3:]
            assert await client.get_disk_usage(directory) == (1, 1, 2)
            await client.remove_tree(f"{directory}/a")
            with pytest.raises(FileNotFoundError):
                await client.lookup(paths[0])

    asyncio.run(run_operations())


def test_asyncio_client_survives_cancellation_and_a_new_loop(stopped_cluster):
    client = ridgeway.AsyncClient(stopped_cluster.config_path, timeout=600)
    with pytest.raises(asyncio.TimeoutError):
        asyncio.run(asyncio.wait_for(client.lookup("/"), 0.2))
    stopped_cluster.start()
    assert asyncio.run(client.create_many([("/f", 4)]))[0].size == 4


def test_asyncio_client_survives_a_loop_that_closed_with_a_pending_call(stopped_cluster):
    client = ridgeway.AsyncClient(stopped_cluster.config_path, timeout=600)
    loop = asyncio.new_event_loop()
    task = loop.create_task(client.create("/abandoned"))
    loop.run_until_complete(asyncio.sleep(0))
    loop.close()
    with pytest.raises(asyncio.TimeoutError):
        asyncio.run(asyncio.wait_for(client.lookup("/"), 0.2))
    stopped_cluster.start()
    assert asyncio.run(client.lookup_many(["/abandoned"])) == [None]
    task.get_coro().close()


def test_asyncio_client_refuses_a_second_loop_while_the_first_starts_a_call(stopped_cluster):
    client = ridgeway.AsyncClient(stopped_cluster.config_path, timeout=600)
    second_calls = []

    def generate_paths():
        second_calls.append(executor.submit(asyncio.run, asyncio.wait_for(client.lookup("/"), 30)))
        wait(second_calls, timeout=0.3)
        yield "/"

    async def run_first_call():
        task = asyncio.create_task(client.lookup_many(generate_paths()))
        await asyncio.sleep(0)
        with pytest.raises(RuntimeError, match="another event loop"):
            second_calls[0].result()
        task.cancel()

    with ThreadPoolExecutor(1) as executor:
        asyncio.run(run_first_call())
