"""Migrations of a directory whose writes overload its shard's log."""

import asyncio
import itertools
import time
from contextlib import suppress
from functools import partial

import ridgeway

from ..checking.scans import FLAT_ROOT
from ..history import DEFAULT_TIMEOUT_S, Operation
from .background import run_stall_monitor
from .client import generate_token
from .context import Context
from .probes import create_directory_on_shard
from .workers import Worker, run_workers

DIRECTORY = f"{FLAT_ROOT}/overload"
FLOOD_PATH = f"{DIRECTORY}/flood/file"
FLOOD_CLIENT_COUNT = 100
WRITES_PER_CLIENT = 16  # With 12 KB each, they exceed the 8 MiB of a shard's queues.
MIGRATION_COUNT = 8
REFUSAL_TIMEOUT_S = 0.51  # A refusal that arrives after the 500 ms of P4 is then not counted.


def run_write_flood(context: Context) -> None:
    locations = [(server, generate_token()) for server in range(1000)]

    async def repeat_update(client: ridgeway.AsyncClient) -> None:
        while not context.is_stopping.value:
            with suppress(ridgeway.UnavailableError, ridgeway.OutcomeUnknownError):
                await client.update(FLOOD_PATH, locations=locations)

    async def run_updates() -> None:
        clients = [ridgeway.AsyncClient(context.cluster.config, timeout=2.0)
                   for _ in range(FLOOD_CLIENT_COUNT)]
        await asyncio.gather(*map(repeat_update, clients * WRITES_PER_CLIENT))

    asyncio.run(run_updates())


def run_writer(context: Context, timeout_s: float = DEFAULT_TIMEOUT_S) -> None:
    """The client's counters show which creates got the retryable error `overloaded`."""
    client = context.open_client("overload", timeout_s)
    client.call("lookup", DIRECTORY)
    for _ in context.generate_ticks(0.01):
        key = f"{generate_token():x}"
        path = f"{DIRECTORY}/{key}"
        before = client.client.get_statistics()
        client.call("create", path, key)
        context.writer.append(Operation("client_counters", path, details={
            name: count - getattr(before, name)
            for name, count in client.client.get_statistics()._asdict().items()}))
        client.call("lookup", path, key)


def record_overloaded_migrations(context: Context) -> None:
    shards = itertools.cycle(context.cluster.nodes[1:])
    create_directory_on_shard(context, DIRECTORY, next(shards))
    client = context.open_client("overload")
    client.call("mkdir", FLOOD_PATH.rpartition("/")[0])
    client.client.create(FLOOD_PATH)
    workers: list[list[Worker]] = [
        [run_write_flood], [run_write_flood], [run_writer] * 8, [run_stall_monitor],
        [partial(run_writer, timeout_s=REFUSAL_TIMEOUT_S)] * 4]
    with context.record_counters("overload"), run_workers(context, workers):
        for shard in itertools.islice(shards, MIGRATION_COUNT):
            time.sleep(0.7)
            with context.record_interval("overloaded_migrate", DIRECTORY) as operation:
                operation.details = context.cluster.run_command(
                    "admin", "migrate", DIRECTORY, "--to", shard, "--timeout", 5)
    client.record_listing(DIRECTORY)
