"""Interrupted and cancelled calls, forks, and the exit of the interpreter."""

import asyncio
import os
import pickle
import subprocess
import sys
import time
from unittest import mock

import pytest
import ridgeway

from node_pause import pause_nodes, raise_timeout, schedule_signal_handler


@pytest.fixture
def client(cluster):
    return ridgeway.Client(cluster.config_path, timeout=60)


def run_python(source, *arguments, command_prefix=()):
    return subprocess.run([*command_prefix, sys.executable, "-c", source, *arguments], timeout=120,
                          env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)},
                          capture_output=True, text=True)


def create_files(cluster, directory):
    paths = [f"{directory}/{index}" for index in range(3000)]
    ridgeway.Client(cluster.config_path).create_many(paths)
    return paths


def run_event_loop(client):
    for _ in range(100):
        client.lookup("/")
        time.sleep(0.02)


def test_interrupted_batch_sends_nothing_during_later_calls(cluster, client, directory):
    """A new client sends no write until a node has told it the time."""
    paths = create_files(cluster, directory)
    with pause_nodes(cluster), schedule_signal_handler(raise_timeout), pytest.raises(TimeoutError):
        client.delete_many(paths)
    run_event_loop(client)
    assert client.get_disk_usage(directory).file_count == len(paths)


def test_interrupted_purge_takes_no_further_step(cluster, client, directory):
    client.remove_tree(directory)
    tree, = (tree for tree in client.list_trash() if tree.path == directory)
    with pause_nodes(cluster), schedule_signal_handler(raise_timeout), pytest.raises(TimeoutError):
        client.purge_trash(tree.id)
    run_event_loop(client)
    assert tree in client.list_trash()


def test_cancelled_batch_sends_nothing(cluster, directory):
    paths = create_files(cluster, directory)

    async def cancel_batch():
        client = ridgeway.AsyncClient(cluster.config_path, timeout=60)
        with pause_nodes(cluster), pytest.raises(asyncio.TimeoutError):
            other_write = asyncio.ensure_future(client.create(f"{directory}/other"))
            await asyncio.wait_for(client.delete_many(paths), 0.3)
        await other_write
        await asyncio.sleep(1)
        return await client.get_disk_usage(directory)

    assert asyncio.run(cancel_batch()).file_count == len(paths) + 1


def test_interrupt_of_the_asyncio_loop_loses_no_outcome(cluster):
    class InterruptedFuture(asyncio.Future):
        is_interrupted = False

        def set_result(self, result):
            if not InterruptedFuture.is_interrupted:
                InterruptedFuture.is_interrupted = True
                raise KeyboardInterrupt
            super().set_result(result)

    client = ridgeway.AsyncClient(cluster.config_path)
    loop = asyncio.new_event_loop()
    tasks = [loop.create_task(client.lookup("/")) for _ in range(50)]
    with mock.patch.object(loop, "create_future", lambda: InterruptedFuture(loop=loop)):
        with pytest.raises(KeyboardInterrupt):
            loop.run_forever()
    _, pending_tasks = loop.run_until_complete(asyncio.wait(tasks, timeout=15))
    loop.close()
    assert not pending_tasks


@pytest.mark.parametrize("max_staleness", [None, 1])
def test_lookup_many_stops_at_its_first_error(cluster, max_staleness):
    client = ridgeway.Client(cluster.config_path, timeout=0.2)
    with pause_nodes(cluster), pytest.raises(ridgeway.UnavailableError):
        client.lookup_many([f"/{index}" for index in range(20_000)], max_staleness)
    assert client.get_statistics().request_count <= 2048


def test_child_with_the_process_id_of_its_parent_has_its_own_identity(cluster, client, directory):
    command_prefix = ["unshare", "--pid", "--fork"]
    if subprocess.run([*command_prefix, "true"], capture_output=True).returncode != 0:
        pytest.skip("PID namespaces need root")
    result = run_python("""
import ctypes, os, sys, ridgeway
client = ridgeway.Client(sys.argv[1])
client.create(sys.argv[2] + "/first")
assert ctypes.CDLL(None).unshare(0x20000000) == 0  # CLONE_NEWPID
if os.fork() == 0:
    client.create(sys.argv[2] + "/child")
    os._exit(os.getpid() != 1)
assert os.wait()[1] == 0 and os.getpid() == 1
client.create(sys.argv[2] + "/parent")
""", cluster.config_path, directory, command_prefix=command_prefix)
    assert result.returncode == 0, result.stderr
    assert sorted(entry.name for entry in client.list(directory)) == ["child", "first", "parent"]


@pytest.mark.parametrize("operation", [
    "client.delete_many(['/missing'] * 2000)",
    "client.lookup_many(pathlib.PurePath('/', str(index)) for index in range(100000))"])
def test_interpreter_exits_while_the_module_runs_python_code(cluster, operation):
    for _ in range(4):
        result = run_python(f"""
import pathlib, sys, threading, time, ridgeway
sys.setswitchinterval(1e-4)
client = ridgeway.Client(sys.argv[1])
def repeat_operation():
    while True:
        {operation}
for _ in range(4):
    threading.Thread(target=repeat_operation, daemon=True).start()
time.sleep(0.3)
""", cluster.config_path)
        assert (result.returncode, result.stderr) == (0, "")


@pytest.mark.parametrize("protocol", range(pickle.HIGHEST_PROTOCOL + 1))
def test_entry_pickles_with_each_protocol(client, directory, protocol):
    entry = client.create(f"{directory}/file", 5, [(17, 2**64 - 1)])
    assert pickle.loads(pickle.dumps(entry, protocol)) == entry


def test_failed_or_cancelled_scan_does_not_end_normally(cluster):
    entries = ridgeway.Client(cluster.config_path, timeout=0.2).list("/")

    async def read_after_cancellation():
        entries = ridgeway.AsyncClient(cluster.config_path).walk("/")
        with pytest.raises(asyncio.TimeoutError):
            await asyncio.wait_for(entries.__anext__(), 0.1)
        with pytest.raises(ValueError, match="interrupted"):
            await entries.__anext__()

    with pause_nodes(cluster):
        for _ in range(2):
            with pytest.raises(ridgeway.UnavailableError):
                next(entries)
        asyncio.run(read_after_cancellation())
