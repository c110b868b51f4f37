"""`garbage disable` on a node that has no memory for the cut of its search."""

import concurrent.futures
import itertools
import threading

import ridgeway

from node_processes import run_nodes
from test_moved_nodes import set_key
from test_wider_locations import fails_with_no_space

FILE_COUNT = 1000


def create_large_file(client, path, index):
    client.create(path, locations=[(7, 2**60 + 1000 * index + offset) for offset in range(1000)])


def test_disable_succeeds_on_a_full_node_under_writes(create_cluster):
    cluster = create_cluster(node_count=1)
    cluster.run("garbage", "enable", "--delay", 86400)
    cluster.stop()
    set_key(cluster.get_node_directory(1) / "node.toml", "memory_limit_mib", 64)
    with run_nodes(cluster, 1), ridgeway.Client(cluster.config_path, timeout=60) as client:
        for index in range(FILE_COUNT):
            create_large_file(client, f"/{index}", index)
        for index in itertools.count(FILE_COUNT):
            if fails_with_no_space(create_large_file, client, "/deleted", index):
                break
            client.delete("/deleted")
        stop_event = threading.Event()

        def update_files():
            while not stop_event.is_set():
                client.update_many([(f"/{index}", {"mtime_ns": 5}) for index in range(FILE_COUNT)])

        with concurrent.futures.ThreadPoolExecutor(1) as executor:
            executor.submit(update_files)
            try:
                cluster.run("garbage", "disable")
            finally:
                stop_event.set()
        status = cluster.run_json("garbage", "status")
    assert (status["enabled"], status["suspensions"]) == (False, [])
