"""The dashboard's memory follows neither clients' paths nor the number of its readers."""

import contextlib
import itertools
import json
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import ridgeway

from http_pages import fetch_dashboard_data, get_dashboard_url, get_http_port
from local_cluster import wait_until
from memory_workload import LONG_PATH, format_name
from node_processes import run_nodes
from test_moved_nodes import set_key
from test_wide_directory_memory import read_memory_mib

PATH_COUNT = 120
MEMORY_LIMIT_MIB = 128
SEALED_DIRECTORY_COUNT = 3000
TRASHED_TREE_COUNT = 5


def test_long_paths_of_events_and_partitions_are_shortened(create_cluster):
    cluster = create_cluster(node_count=1)
    with ridgeway.Client(cluster.config_path, timeout=60) as client:
        for index in range(PATH_COUNT):
            client.mkdir(f"{LONG_PATH}/removed-{index}", parents=True)
            client.remove_tree(f"{LONG_PATH}/removed-{index}", permanent=True)
            client.mkdir(f"{LONG_PATH}/limited-{index}")
            client.set_quota(f"{LONG_PATH}/limited-{index}", entries=10)

    def fetch_complete_data():
        data = fetch_dashboard_data(cluster)
        removals = [event for event in data["events"] if event["kind"] == "tree_removed"]
        paths = {row["path"] for row in data["partitions"] if "/limited-" in row["path"]}
        return len(removals) == len(paths) == PATH_COUNT and (data, removals, paths)

    data, removals, paths = wait_until(fetch_complete_data, "all events and routes")
    assert max(len(json.dumps(row)) for row in data["events"]) < 1000
    assert sum(map(len, paths)) < 300_000  # Of 450,000.
    assert removals[-1]["description"].startswith('"/long/xxx')
    assert removals[-1]["description"].endswith(f'/removed-{PATH_COUNT - 1}" permanently')
    assert len({path.rsplit("/", 1)[0] for path in paths}) == 2  # Whole, and shortened.
    assert LONG_PATH in cluster.run("admin", "events", "--kind", "tree_removed").stdout


def fill_node_until_purge(client):
    """Leaves trees in the trash, and as little free memory as a node keeps without a purge."""
    locations = [(server, 2**64 // (server + 2)) for server in range(24)]

    def create_files(directory, file_count):
        client.mkdir(directory)
        client.create_many((f"{directory}/{format_name(index)}", 0, locations)
                           for index in range(file_count))

    tree_count = 4 * TRASHED_TREE_COUNT
    for index in range(tree_count):
        create_files(f"/trashed-{index}", 4000)
        client.remove_tree(f"/trashed-{index}")
    for index in itertools.count():
        create_files(f"/live-{index}", 1000)
        if len(client.list_trash()) < tree_count:
            return


def test_slow_readers_neither_exceed_the_limit_nor_purge_the_trash(create_cluster):
    cluster = create_cluster(node_count=1)
    cluster.stop()
    set_key(cluster.get_node_directory(1) / "node.toml", "memory_limit_mib", MEMORY_LIMIT_MIB)
    with run_nodes(cluster, 1) as [node], ridgeway.Client(cluster.config_path, 60) as client:
        def create_partition(index):
            path = f"/{index}" + "\x01" * 240  # JSON needs five bytes for each.
            client.mkdir(path)
            client.seal_tree(path)

        with ThreadPoolExecutor(16) as executor:
            list(executor.map(create_partition, range(SEALED_DIRECTORY_COUNT)))
        fill_node_until_purge(client)
        time.sleep(3)  # The purges end.
        tree_count = len(client.list_trash())
        assert tree_count >= TRASHED_TREE_COUNT

        token = get_dashboard_url(cluster).partition("#")[2]
        request = (f"GET /dashboard.json HTTP/1.1\r\nHost: localhost\r\n"
                   f"Authorization: Bearer {token}\r\n\r\n").encode()
        with contextlib.ExitStack() as stack:
            for _ in range(28):
                reader = stack.enter_context(socket.socket())
                reader.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
                reader.connect(("127.0.0.1", get_http_port(cluster)))
                reader.sendall(request)
                time.sleep(0.15)
            data = fetch_dashboard_data(cluster)
        assert len(client.list_trash()) == tree_count
        assert read_memory_mib(node.pid, "VmHWM") < MEMORY_LIMIT_MIB
        assert data["partition_count"] > SEALED_DIRECTORY_COUNT
        assert any(f"only {len(data['partitions'])} of" in text for text in data["warnings"])
