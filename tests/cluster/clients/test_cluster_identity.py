"""A client belongs to one cluster, although others may have the same credentials."""

import errno
import json
import multiprocessing
import os
import pickle
import signal
import subprocess
from multiprocessing.pool import ThreadPool

import pytest
import ridgeway
import ridgeway.fsspec

from local_cluster import get_program_path, run_program, wait_until
from mounts import append_bytes, expect_errno, manage_mounts


def write_config(cluster, name, ports, force_tcp=False):
    path = cluster.directory / f"{name}.toml"
    seeds = [f"127.0.0.1:{port}" for port in ports]
    path.write_text(f'credentials = "credentials/admin.pem"\nseeds = {json.dumps(seeds)}\n'
                    f"force_tcp = {json.dumps(force_tcp)}\n")
    return path


def run_command(config_path, *arguments, **options):
    return run_program("ridgeway", "--config", config_path, *arguments, **options)


def can_look_up(client, path):
    try:
        return bool(client.lookup(path))
    except ridgeway.UnavailableError:
        return False


@pytest.fixture
def start_other_cluster(create_cluster):
    """Starts a 1-node cluster with the credentials of `cluster`, and returns its client.toml."""
    processes = []

    def start(cluster, port, setting=""):
        node_path = cluster.directory / f"other-node-{port}.toml"
        node_path.write_text(
            f'{setting}\n'
            f'data_directory = "other-{port}"\ncredentials_file = "credentials/node.pem"\n'
            f'listen_address = "127.0.0.1:{port}"\nmetrics_address = "127.0.0.1:{port + 1}"\n')
        run_program("ridgewayd", "--config", node_path, "--bootstrap")
        processes.append(subprocess.Popen([get_program_path("ridgewayd"), "--config", node_path]))
        config_path = write_config(cluster, f"other-client-{port}", [port])
        wait_until(lambda: not run_command(config_path, "ls", "/", expected_status=None).returncode,
                   "the other cluster serves")
        return config_path

    yield start
    for process in processes:
        process.kill()
        process.wait()


@pytest.mark.parametrize("force_tcp", [False, True])
def test_node_of_another_cluster_is_unreachable(create_cluster, start_other_cluster, force_tcp):
    cluster = create_cluster()
    ports = [cluster.get_node_port(number) for number in cluster.get_node_numbers()]
    config_path = write_config(cluster, "job", ports, force_tcp)
    running_client = ridgeway.Client(config_path, timeout=60)
    running_client.create("/file")
    cluster.run("backup", cluster.directory / "backup")
    status = cluster.get_status()
    leader_port = next(int(node["address"].split(":")[1]) for node in status["nodes"]
                       if node["id"] == status["shards"][0]["leader"])
    cluster.stop_nodes(ports.index(leader_port) + 1)
    other_config = start_other_cluster(cluster, leader_port)
    run_command(other_config, "restore", cluster.directory / "backup")
    ridgeway.Client(other_config).delete("/file")

    for index in range(10):
        for name, client in (("old", running_client),
                             ("new", ridgeway.Client(config_path, timeout=60))):
            assert client.lookup("/file")
            client.create(f"/{name}-{index}")
    assert run_command(other_config, "ls", "/").stdout == ""

    ports.remove(leader_port)
    tie_config = write_config(cluster, "tie", [ports[0], leader_port], force_tcp)
    assert "different clusters" in run_command(tie_config, "ls", "/", expected_status=1).stderr


def test_client_follows_only_a_restore_of_its_cluster(create_cluster, start_other_cluster):
    cluster = create_cluster(node_count=1)
    paths = [f"/data/{index:0200}" for index in range(5000)]
    with ridgeway.Client(cluster.config_path) as writer:
        writer.mkdir("/data")
        writer.create_many(paths)
    client = ridgeway.Client(cluster.config_path, timeout=5)
    wait_until(lambda: can_look_up(client, "/data"), "the client has reached its cluster")
    scan = iter(client.list("/data", limit=len(paths)))
    next(scan)
    cluster.run("backup", cluster.directory / "backup")
    cluster.run("create", "/after-backup")
    assert client.lookup("/after-backup", max_staleness=3600)
    cluster.kill_all_nodes()
    new_config = start_other_cluster(cluster, cluster.base_port)

    def is_other_cluster_named():
        with pytest.raises(ridgeway.UnavailableError) as error:
            client.lookup("/data")
        return "another cluster" in str(error.value)

    wait_until(is_other_cluster_named, "the error names its cause")

    run_command(new_config, "restore", cluster.directory / "backup")
    run_command(new_config, "admin", "split", "/data", "--fragments", 4)
    wait_until(lambda: can_look_up(client, "/data"), "the client has followed")
    assert all(client.lookup_many(paths[:100]))
    with pytest.raises(FileNotFoundError):
        client.lookup("/after-backup", max_staleness=3600)
    with pytest.raises(ridgeway.UnavailableError, match="replaced"):
        list(scan)
    with pytest.raises(ridgeway.UnavailableError, match="only a new client"):
        client.read_garbage()


def test_mount_follows_a_restore(create_cluster, start_other_cluster, tmp_path):
    cluster = create_cluster(node_count=1)
    cluster.run("mkdir", "--parents", "/data/run")
    with manage_mounts(cluster, "/data", tmp_path) as create_mount:
        path = create_mount("--timeout", 8) / "run/file"
        path.write_bytes(b"saved")
        writer = open(path, "r+b", 0)
        cluster.run("backup", cluster.directory / "backup")
        cluster.kill_all_nodes()
        run_command(start_other_cluster(cluster, cluster.base_port), "restore",
                    cluster.directory / "backup")
        wait_until(lambda: os.path.exists(path), "the mount has followed")
        writer.write(b"stale")
        with expect_errno(errno.ESTALE):
            writer.close()
        append_bytes(path, b" and new")
        assert path.read_bytes() == b"saved and new"


@pytest.mark.parametrize("pickle_count", [1, 2])
def test_unpickled_file_system_keeps_its_cluster(create_cluster, start_other_cluster, monkeypatch,
                                                 tmp_path, pickle_count):
    monkeypatch.setenv("RIDGEWAY_CACHE_DIRECTORY", "")
    cluster = create_cluster(node_count=1)
    other_port = cluster.get_node_port(2)
    file_system = ridgeway.fsspec.RidgewayFileSystem(
        write_config(cluster, "job", [cluster.base_port, other_port]), 2, tmp_path / "objects")
    wait_until(lambda: can_look_up(file_system.client, "/"), "the client has reached its cluster")
    other_config = start_other_cluster(cluster, other_port)
    cluster.kill_all_nodes()
    for _ in range(pickle_count):
        file_system.clear_instance_cache()
        file_system = pickle.loads(pickle.dumps(file_system))
    with pytest.raises(ridgeway.UnavailableError):
        file_system.mkdir("/directory")
    assert run_command(other_config, "ls", "/").stdout == ""


@pytest.mark.parametrize("start_method", ["fork", "spawn"])
def test_worker_keeps_the_cluster_of_its_parent(create_cluster, start_other_cluster, monkeypatch,
                                                start_method):
    monkeypatch.setenv("RIDGEWAY_CACHE_DIRECTORY", "")
    cluster = create_cluster(node_count=1)
    other_port = cluster.get_node_port(2)
    client = ridgeway.Client(write_config(cluster, "job", [cluster.base_port, other_port]), 2)
    wait_until(lambda: can_look_up(client, "/"), "the client has reached its cluster")
    other_config = start_other_cluster(cluster, other_port)
    cluster.kill_all_nodes()
    worker = multiprocessing.get_context(start_method).Process(target=client.create, args=["/file"])
    worker.start()
    worker.join()
    assert worker.exitcode == 1
    assert run_command(other_config, "ls", "/").stdout == ""


# The library does this, since a C++ child cannot use its parent's client.
def test_client_that_a_forked_child_opens_takes_the_cluster_of_its_parent(
        create_cluster, start_other_cluster, monkeypatch):
    monkeypatch.setenv("RIDGEWAY_CACHE_DIRECTORY", "")
    cluster = create_cluster(node_count=1)
    other_port = cluster.get_node_port(2)
    config_path = write_config(cluster, "job", [cluster.base_port, other_port])

    def create_file_in_child(timeout_s):
        worker = multiprocessing.get_context("fork").Process(
            target=lambda: ridgeway.Client(config_path, timeout_s).create("/file"))
        worker.start()
        worker.join()
        return run_command(other_config, "ls", "/").stdout.split()

    with ridgeway.Client(config_path) as client:
        wait_until(lambda: can_look_up(client, "/"), "the client has reached its cluster")
        other_config = start_other_cluster(cluster, other_port)
        cluster.kill_all_nodes()
        assert create_file_in_child(timeout_s=2) == []
    assert create_file_in_child(timeout_s=60) == ["file"]


def test_write_in_doubt_does_not_follow_a_restore(create_cluster, start_other_cluster):
    cluster = create_cluster(node_count=1)
    cluster.run("backup", cluster.directory / "backup")
    client = ridgeway.Client(cluster.config_path, timeout=120)
    created_paths = []

    def create_files():
        while True:
            path = f"/{len(created_paths)}"
            client.create(path)
            created_paths.append(path)

    with ThreadPool(1) as pool:
        result = pool.apply_async(create_files)
        wait_until(lambda: created_paths, "the first create")
        cluster.kill_all_nodes()
        new_config = start_other_cluster(cluster, cluster.base_port)
        run_command(new_config, "restore", cluster.directory / "backup")
        with pytest.raises(ridgeway.OutcomeUnknownError, match="replaced"):
            result.get(timeout=100)
    assert run_command(new_config, "ls", "/").stdout == ""


@pytest.mark.parametrize("obstacle", ["other authority", "paused seed"])
def test_bootstrap_is_refused_beside_a_seed_that_gives_no_answer(create_cluster, tmp_path,
                                                                 obstacle):
    cluster = create_cluster(node_count=1)
    host = create_cluster(node_count=1, start=False)
    credentials_path = cluster.directory / "credentials" / "node.pem"
    if obstacle == "paused seed":
        os.kill(cluster.get_node_pid(1), signal.SIGSTOP)
    else:
        credentials_path = tmp_path / "node.pem"
        run_program("ridgeway", "credentials", "create-ca", "--ca", tmp_path / "ca.pem")
        run_program("ridgeway", "credentials", "issue", "--ca", tmp_path / "ca.pem", "--role",
                    "node", "--name", "node", "--output", credentials_path)
    result = run_program(
        "ridgeway", "host", "start", "--directory", host.directory, "--nodes", 1, "--bootstrap",
        "--credentials", credentials_path, "--listen-host", "127.0.0.1",
        "--base-port", host.base_port, "--seed", f"127.0.0.1:{host.base_port}",
        "--seed", f"127.0.0.1:{cluster.base_port}", expected_status=1)
    assert "to a cluster" in result.stderr
