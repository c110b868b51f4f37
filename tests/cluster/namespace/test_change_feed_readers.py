"""The change feed serves slow readers, and many that start together."""

import asyncio
import itertools
import threading
import time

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
