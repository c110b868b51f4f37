"""The latency and the server CPU of a rename across shards, against those of a create."""

import asyncio
from collections.abc import Callable
from typing import Any

import ridgeway

from .cluster import Cluster, Rows, measure_median_ms

CALL_COUNT = 300
CONCURRENCIES = [64, 512]

# Takes a Client or an AsyncClient, and the index of a file.
Operation = Callable[[Any, int], Any]

OPERATIONS: dict[str, Operation] = {
    "create": lambda client, index: client.create(f"/source/a{index}", locations=[(1, index)] * 3),
    "rename in one directory":
        lambda client, index: client.rename(f"/source/a{index}", f"/source/b{index}"),
    "rename across shards":
        lambda client, index: client.rename(f"/source/b{index}", f"/destination/c{index}"),
}


async def run_concurrently(cluster: Cluster, operation: Operation, indexes: range,
                           concurrency: int) -> None:
    async def run_worker(worker_indexes: range) -> None:
        for index in worker_indexes:
            await operation(client, index)
    client = ridgeway.AsyncClient(cluster.config_path)
    await asyncio.gather(*(run_worker(indexes[first::concurrency]) for first in range(concurrency)))


def time_renames(cluster: Cluster, entry_count: int) -> Rows:
    client = ridgeway.Client(cluster.config_path)
    cluster.run_command("admin", "balancer", "off")
    for shard, directory in enumerate(["/source", "/destination"], start=2):
        client.mkdir(directory)
        cluster.run_command("admin", "migrate", directory, "--to", shard)
    file_count = entry_count // 25
    yield ["Operation", "p50 alone, ms",
           *(f"Server CPU with {concurrency} in flight, µs" for concurrency in CONCURRENCIES)]
    for title, operation in OPERATIONS.items():
        latency_ms = measure_median_ms(lambda index: operation(client, index), CALL_COUNT)
        row = [title, f"{latency_ms:.2f}"]
        for run_index, concurrency in enumerate(CONCURRENCIES):
            first_index = CALL_COUNT + run_index * file_count
            indexes = range(first_index, first_index + file_count)
            start_cpu_s = cluster.read_server_cpu_s()
            asyncio.run(run_concurrently(cluster, operation, indexes, concurrency))
            row.append(f"{1e6 * (cluster.read_server_cpu_s() - start_cpu_s) / file_count:.0f}")
        yield row
