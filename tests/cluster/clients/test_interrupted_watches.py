"""A watch lists its directory even if each of its steps is interrupted within an interval."""

import asyncio
import contextlib

import ridgeway
from node_pause import raise_timeout, schedule_signal_handler

INTERVAL_S = 1
STEP_TIMEOUT_S = 0.2  # Below the shortest wait of a step, which is half of the interval.
MAX_STEP_COUNT = 100


def test_asyncio_watch_under_wait_for(cluster, directory):
    async def find_change():
        async with ridgeway.AsyncClient(cluster.config_path, timeout=60) as client:
            watch = await client.watch_directory(directory, interval_s=INTERVAL_S)
            await client.create(f"{directory}/_SUCCESS")
            for _ in range(MAX_STEP_COUNT):
                with contextlib.suppress(asyncio.TimeoutError):
                    return (await asyncio.wait_for(watch.__anext__(), STEP_TIMEOUT_S)).path

    assert asyncio.run(find_change()) == f"{directory}/_SUCCESS"


def test_watch_under_a_signal_handler(cluster, directory):
    client = ridgeway.Client(cluster.config_path, timeout=60)
    watch = client.watch_directory(directory, interval_s=INTERVAL_S)
    client.create(f"{directory}/_SUCCESS")
    changes = []
    for _ in range(MAX_STEP_COUNT):
        with contextlib.suppress(TimeoutError):
            with schedule_signal_handler(raise_timeout, STEP_TIMEOUT_S):
                changes.append(next(watch))
        if changes:
            break
    assert [change.path for change in changes] == [f"{directory}/_SUCCESS"]
