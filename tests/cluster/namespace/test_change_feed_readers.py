"""The change feed serves slow readers, and many that start together."""

import asyncio
import itertools
import os
import signal
import threading
import time

import pytest
import ridgeway

from local_cluster import wait_until

SHARD_COUNT = 5
WORK_TIME_S = 0.1
READER_COUNT = 600


def test_reader_that_works_between_its_calls_gets_the_changes_of_every_shard(create_cluster):
    cluster = create_cluster(SHARD_COUNT)
    cluster.run("admin", "balancer", "off")
    cluster.run("changes", "enable")
    directories = [f"/{shard}" for shard in range(1, SHARD_COUNT + 1)]
    for shard, directory in enumerate(directories, 1):
        cluster.run("mkdir", directory)
        cluster.run("admin", "migrate", directory, "--to", shard)
    writer, reader = (ridgeway.Client(cluster.config_path, timeout=60) for _ in range(2))
    cursor, paths, is_finished = writer.get_change_cursor(), set(), threading.Event()

    def write_files():
        # The first shard always has a reply waiting, and the others go idle between their writes.
        for index in itertools.count():
            if is_finished.wait(0.005):
                return
            writer.create(f"{directories[0]}/{index}")

    def has_received(expected_paths):
        nonlocal cursor
        changes, cursor = reader.read_changes(cursor)
        paths.update(change.path for change in changes)
        time.sleep(WORK_TIME_S)
        return paths >= expected_paths

    thread = threading.Thread(target=write_files)
    thread.start()
    try:
        for index in range(5):
            markers = {f"{directory}/marker-{index}" for directory in directories}
            for path in markers:
                writer.create(path)
            wait_until(lambda: has_received(markers), f"the reader has {markers}", timeout_s=30)
    finally:
        is_finished.set()
        thread.join()


def create_feed_cluster(create_cluster, node_count=3):
    """Returns a cluster whose directories /quiet and /busy are on different shards."""
    cluster = create_cluster(node_count, start=False)
    cluster.start("--memory-limit-mib", 256)  # A change buffer has 2 MiB.
    cluster.run("admin", "balancer", "off")
    cluster.run("changes", "enable")
    for shard, directory in enumerate(("/quiet", "/busy"), 2):
        cluster.run("mkdir", directory)
        cluster.run("admin", "migrate", directory, "--to", shard)
    return cluster


def create_long_names(client, first_index, count):
    """Each change takes over 200 bytes."""
    client.create_many([f"/busy/{index:0200}" for index in range(first_index, first_index + count)])


def test_batch_below_its_limit_has_the_backlog_of_every_shard(create_cluster):
    cluster = create_feed_cluster(create_cluster)
    writer, reader = (ridgeway.Client(cluster.config_path, timeout=60) for _ in range(2))
    cursor, file_count = writer.get_change_cursor(), 2000  # Several replies of 128 KiB.
    for round_index in range(3):  # The later rounds continue a cached reader.
        writer.create(f"/quiet/{round_index}")
        create_long_names(writer, round_index * file_count, file_count)
        time.sleep(WORK_TIME_S)
        changes, cursor = reader.read_changes(cursor)
        assert len(changes) == file_count + 1


def test_new_reader_reports_an_expired_shard_beside_the_changes_of_another(create_cluster):
    cluster = create_feed_cluster(create_cluster)
    with ridgeway.Client(cluster.config_path, timeout=60) as writer:
        cursor = writer.get_change_cursor()
        writer.create("/quiet/file")
        create_long_names(writer, 0, 20_000)  # Twice the buffer.
    for options in ({}, {"limit": 1}, {"limit": 1, "timeout": 0}, {"timeout": 0.01}):
        with ridgeway.Client(cluster.config_path, timeout=60) as reader:
            with pytest.raises(ridgeway.CursorExpiredError):
                reader.read_changes(cursor, **options)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_unreachable_shard_does_not_stall_the_changes_of_another(create_cluster, signal_number):
    cluster = create_feed_cluster(create_cluster, node_count=5)
    writer, reader = (ridgeway.Client(cluster.config_path, timeout=60) for _ in range(2))
    cursor = reader.read_changes(writer.get_change_cursor(), timeout=0.05).cursor
    writer.create("/quiet/first")
    status = cluster.get_status()
    quiet_nodes, busy_nodes = (
        set(shard["replicas"]) for shard in status["shards"][1:3])
    # Two replicas of /busy, of which at most one shares its node with a replica of /quiet.
    stopped_nodes = (sorted(busy_nodes - quiet_nodes) + sorted(busy_nodes & quiet_nodes))[:2]
    assert len(quiet_nodes - set(stopped_nodes)) >= 2
    for node in status["nodes"]:
        if node["id"] in stopped_nodes:
            os.kill(node["pid"], signal_number)
    with ridgeway.Client(cluster.config_path, timeout=60) as new_reader:
        for client in (reader, new_reader):
            started_at = time.monotonic()
            changes = client.read_changes(cursor, timeout=30).changes
            assert [change.path for change in changes] == ["/quiet/first"]
            assert time.monotonic() - started_at < 20


def test_reader_without_a_timeout_leaves_a_silent_replica(create_cluster):
    cluster = create_feed_cluster(create_cluster)
    writer, reader = (ridgeway.Client(cluster.config_path, timeout=60) for _ in range(2))
    cursor = reader.read_changes(writer.get_change_cursor(), timeout=0).cursor
    status = cluster.get_status()
    leader = status["shards"][1]["leader"]  # The reader's replica of /quiet.
    os.kill(next(node["pid"] for node in status["nodes"] if node["id"] == leader), signal.SIGSTOP)
    writer.create("/quiet/file")
    indexes = itertools.count()

    def has_received_quiet_change():
        nonlocal cursor
        writer.create(f"/busy/{next(indexes)}")  # It ends the call before any request's timeout.
        changes, cursor = reader.read_changes(cursor, timeout=0, limit=1)
        return changes[0].path == "/quiet/file"

    wait_until(has_received_quiet_change, "the reader has /quiet/file", timeout_s=30)


def test_concurrent_cursor_requests_share_their_cuts(create_cluster):
    cluster = create_cluster(node_count=3)
    cluster.run("changes", "enable")

    async def get_cursors():
        # At 20 cuts a second, one cut for each request would take twice the timeout.
        client = ridgeway.AsyncClient(cluster.config_path, timeout=READER_COUNT / 40)
        await client.create("/earlier")
        return await asyncio.gather(*(client.get_change_cursor() for _ in range(READER_COUNT)))

    cursors = set(asyncio.run(get_cursors()))
    with ridgeway.Client(cluster.config_path, timeout=60) as client:
        client.create("/later")
        for cursor in cursors:
            changes = client.read_changes(cursor, timeout=0).changes
            assert [change.path for change in changes] == ["/later"]
