"""The latency and the server CPU of a rename across shards, against those of a create."""

import asyncio
from collections.abc import Callable
from typing import Any

import ridgeway

from .cluster import Cluster, Rows, measure_median_ms

CALL_COUNT = 300
CONCURRENCY = 64

# Takes a Client or an AsyncClient, and the index of a file.
Operation = Callable[[Any, int], Any]

OPERATIONS: dict[str, Operation] = {
    "create": lambda client, index: client.create(f"/source/a{index}", locations=[(1, index)] * 3),
    "rename in one directory":
        lambda client, index: client.rename(f"/source/a{index}", f"/source/b{index}"),
    "rename across shards":
        lambda client, index: client.rename(f"/source/b{index}", f"/destination/c{index}"),
}


async def run_concurrently(cluster: Cluster, operation: Operation, indexes: range) -> None:
    async def run_worker(worker_indexes: range) -> None:
        for index in worker_indexes:
            await operation(client, index)
    client = ridgeway.AsyncClient(cluster.config_path)
    await asyncio.gather(*(run_worker(indexes[first::CONCURRENCY]) for first in range(CONCURRENCY)))


def time_renames(cluster: Cluster, entry_count: int) -> Rows:
    client = ridgeway.Client(cluster.config_path)
    cluster.run_command("admin", "balancer", "off")
    for shard, directory in enumerate(["/source", "/destination"], start=2):
        client.mkdir(directory)
        cluster.run_command("admin", "migrate", directory, "--to", shard)
    indexes = range(CALL_COUNT, CALL_COUNT + entry_count // 25)
    yield ["Operation", "p50 alone, ms", f"Server CPU with {CONCURRENCY} in flight, µs"]
    for title, operation in OPERATIONS.items():
        latency_ms = measure_median_ms(lambda index: operation(client, index), CALL_COUNT)
        start_cpu_s = cluster.read_server_cpu_s()
        asyncio.run(run_concurrently(cluster, operation, indexes))
        cpu_s = cluster.read_server_cpu_s() - start_cpu_s
        yield [title, f"{latency_ms:.2f}", f"{1e6 * cpu_s / len(indexes):.0f}"]
