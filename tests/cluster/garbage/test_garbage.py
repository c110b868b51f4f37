"""The garbage queue, from Python, the command line and the examples."""

import asyncio
import os
import pickle
import runpy
import signal
import subprocess
import sys
from unittest import mock

import pytest
import ridgeway
import ridgeway.fsspec

from local_cluster import REPOSITORY_ROOT, wait_until


def drain_garbage(cluster, client, held_count=0):
    """Returns the sorted object ids of all deliverable locations.

    The verification may drop `held_count` entries. Any other would be a wrong release.
    """
    def get_final_status():
        status = cluster.run_json("garbage", "status")
        return None if status["erasing_shards"] else status

    queued_count = wait_until(get_final_status, "reclamation")["location_count"]
    objects = []
    while (batch := client.read_garbage()).locations:
        assert len(batch.locations) <= 1000
        objects += [location.object for location in batch.locations]
        client.acknowledge_garbage(batch)
    remaining_count = cluster.run_json("garbage", "status")["location_count"]
    assert queued_count - len(objects) - remaining_count <= held_count, "files had queued locations"
    return sorted(objects)


def create_files(client, directory, objects):
    client.mkdir(directory, parents=True)
    results = client.create_many([(f"{directory}/{number}", 1, [(7, number)])
                                  for number in objects])
    assert not any(isinstance(result, OSError) for result in results)


def start_example(cluster, name, *arguments):
    return subprocess.Popen(
        [sys.executable, REPOSITORY_ROOT / "examples" / name, "--config", cluster.config_path,
         *arguments], env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)},
        start_new_session=True)


def test_queue_is_off_by_default_and_survives_the_loss_of_all_processes(create_cluster):
    cluster = create_cluster()
    client = ridgeway.Client(cluster.config_path)
    create_files(client, "/tree", range(5000))
    client.delete("/tree/0")
    assert not cluster.run_json("garbage", "status")["enabled"]
    assert cluster.run_json("garbage", "enable")["enabled"]
    cluster.run("admin", "split", "/tree", "--fragments", 3)
    client.delete("/tree/1")
    assert client.read_garbage().locations == [(7, 1)]
    client.remove_tree("/tree", permanent=True)
    cluster.kill_all_nodes()
    cluster.start()
    wait_until(lambda: cluster.run_json("garbage", "status")["location_count"] == 4999, "backlog")
    assert cluster.run_json("admin", "check")["ok"]
    assert "disabled" in cluster.run("garbage", "disable").stdout
    assert drain_garbage(cluster, client) == list(range(1, 5000))


def test_any_administrator_of_the_same_cluster_acknowledges(create_cluster, tmp_path):
    cluster, other_cluster = create_cluster(node_count=1), create_cluster(node_count=1)
    cluster.run("garbage", "enable")
    client = ridgeway.Client(cluster.config_path)
    create_files(client, "/a", [1])
    client.delete("/a/1")
    async_client = ridgeway.AsyncClient(cluster.config_path)
    batch = pickle.loads(pickle.dumps(asyncio.run(async_client.read_garbage(limit=2**40))))

    user = ridgeway.Client(cluster.issue_config(tmp_path, "user", "--role", "client",
                                                "--write", "/"))
    with pytest.raises(PermissionError):
        user.read_garbage()
    with pytest.raises(PermissionError):
        user.acknowledge_garbage(batch)
    with pytest.raises(OSError, match="not read from this cluster"):
        ridgeway.Client(other_cluster.config_path).acknowledge_garbage(batch)
    assert client.read_garbage().locations == batch.locations == [(7, 1)]
    asyncio.run(async_client.acknowledge_garbage(batch))
    client.acknowledge_garbage(client.read_garbage())
    assert cluster.run_json("garbage", "status")["location_count"] == 0


def test_failed_and_killed_checkpoints_leak_no_object(create_cluster, tmp_path):
    cluster = create_cluster()
    cluster.run("garbage", "enable")

    def start_checkpoint(path, file_count):
        return start_example(cluster, "checkpoint.py", path, f"--files-per-rank={file_count}",
                             "--storage-directory", tmp_path)

    killed_process = start_checkpoint("/run/step-1", 20_000)
    wait_until(lambda: any(tmp_path.glob("*/*")), "the first object")
    os.killpg(killed_process.pid, signal.SIGKILL)
    assert killed_process.wait() == -signal.SIGKILL
    assert start_checkpoint("/run/step-1", 50).wait() == 0
    assert start_checkpoint("/run/step-1", 50).wait() == 1
    wait_until(lambda: not cluster.run_json("garbage", "status")["erasing_shards"], "reclamation")
    assert start_example(cluster, "collect_garbage.py", tmp_path, "--exit-when-empty").wait() == 0

    live_objects = {tmp_path / str(server) / str(object_id)
                    for _, entry in ridgeway.Client(cluster.config_path).walk("/")
                    for server, object_id in entry.locations}
    assert set(tmp_path.glob("*/*")) == live_objects and len(live_objects) == 600


def test_collector_example_frees_the_objects_of_an_fsspec_store(create_cluster, tmp_path):
    cluster = create_cluster(node_count=1)
    cluster.run("garbage", "enable", "--delay", 0)
    store_directory = tmp_path / "objects"
    file_system = ridgeway.fsspec.RidgewayFileSystem(cluster.config_path, None, store_directory)
    for contents in (b"replaced", b"live"):
        file_system.pipe("/file", contents)
    assert start_example(cluster, "collect_garbage.py", store_directory,
                         "--exit-when-empty").wait() == 0
    assert [path.read_bytes() for path in store_directory.glob("*/*/*")] == [b"live"]


def test_collector_example_waits_before_each_retry(tmp_path):
    client = mock.Mock()
    client.read_garbage.side_effect = [ridgeway.UnavailableError()] * 3 + [mock.Mock(locations=[])]
    with (mock.patch("ridgeway.Client", return_value=client), mock.patch("time.sleep") as sleep,
          mock.patch("sys.argv", ["collect_garbage.py", str(tmp_path), "--exit-when-empty"])):
        runpy.run_path(str(REPOSITORY_ROOT / "examples/collect_garbage.py"), run_name="__main__")
    assert sleep.call_count == 3
