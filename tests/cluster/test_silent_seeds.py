"""One reachable seed is enough, whatever the other seeds and the name server do."""

import contextlib
import json
import socket

import pytest

from local_cluster import BUILD_DIRECTORY, run_program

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
