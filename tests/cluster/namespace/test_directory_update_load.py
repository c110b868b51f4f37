"""A loop of updates of a split directory blocks neither its quota nor its migration."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import ridgeway

from local_cluster import wait_until

UPDATER_COUNT = 8


@pytest.fixture
def cluster(create_cluster):
    """Updates the mode of /team, which has three fragments, for the time of the test."""
    cluster = create_cluster(node_count=4)
    cluster.run("admin", "balancer", "off")
    cluster.run("mkdir", "/team")
    cluster.run("admin", "split", "/team", "--fragments", 3)
    stop_event, update_event = threading.Event(), threading.Event()

    def update_until_stopped():
        with ridgeway.Client(cluster.config_path, timeout=60) as client:
            while not stop_event.is_set():
                client.update("/team", mode=0o755)
                update_event.set()

    with ThreadPoolExecutor(UPDATER_COUNT) as pool:
        futures = [pool.submit(update_until_stopped) for _ in range(UPDATER_COUNT)]
        try:
            wait_until(update_event.is_set, "the first update")
            yield cluster
        finally:
            stop_event.set()
    for future in futures:
        future.result()


def test_quota_is_set(cluster):
    for limit in (1000, 2000):
        assert cluster.run_json("quota", "set", "/team", "--entries", limit)["entry_limit"] == limit


def test_directory_migrates(cluster):
    for shard in (4, 1, 2):
        cluster.run("admin", "migrate", "/team", "--to", shard, "--timeout", 10)
        assert cluster.run_json("route", "/team/file")["shard"] == shard
