"""Times the Python client as a training host uses it, on the cluster of $RIDGEWAY_CONFIG."""

from __future__ import annotations

import argparse
import importlib
import multiprocessing
import os
import random
import statistics
import struct
import time
import timeit
from collections.abc import Callable
from multiprocessing.connection import Connection

import ridgeway

FILE_COUNT = 50 * 4096
LOCATION_COUNT = 3
RECORD = struct.Struct("<QQqQ" + "IQ" * LOCATION_COUNT)  # An entry as a value of Valkey.
ROUND_COUNT = 5

# Returns the number of locations of the paths.
BatchReader = Callable[[list[str]], int]


def create_files(client: ridgeway.Client, root: str) -> list[str]:
    """Returns the paths, shuffled."""
    for index in range(100):
        client.mkdir(f"{root}/n{index:08}", parents=True)
    paths = [f"{root}/n{index % 100:08}/img_{index:08}.JPEG" for index in range(FILE_COUNT)]
    client.create_many(
        (path, 1, [(server, random.getrandbits(63))
                   for server in random.sample(range(900), LOCATION_COUNT)]) for path in paths)
    random.shuffle(paths)
    return paths


class LocationCounts:
    """A map-style dataset whose items are batches."""

    def __init__(self, client: ridgeway.Client, batches: list[list[str]]) -> None:
        self.client = client
        self.batches = batches

    def __len__(self) -> int:
        return len(self.batches)

    def __getitem__(self, index: int) -> int:
        return count_locations(self.client, self.batches[index])


def count_locations(client: ridgeway.Client, paths: list[str]) -> int:
    return sum(len(entry.locations) for entry in client.lookup_many(paths) if entry)


def split_batches(paths: list[str], batch_size: int) -> list[list[str]]:
    return [paths[start:start + batch_size] for start in range(0, len(paths), batch_size)]


def create_valkey_readers(port: int, paths: list[str]) -> dict[str, BatchReader]:
    store = importlib.import_module("redis").Redis("127.0.0.1", port)
    for batch in split_batches(paths, 4096):
        store.mset({path: RECORD.pack(1, 1, 1, 1, *(899, random.getrandbits(63)) * LOCATION_COUNT)
                    for path in batch})
    return {
        "redis-py, bytes only":
            lambda batch: sum(LOCATION_COUNT for value in store.mget(batch) if value),
        "redis-py, unpacked":
            lambda batch: sum(len(RECORD.unpack(value)[4::2]) for value in store.mget(batch))}


def measure_rate(count_all_locations: Callable[[], int]) -> float:
    start_time = time.perf_counter()
    location_count = count_all_locations()
    if location_count != FILE_COUNT * LOCATION_COUNT:
        raise RuntimeError(f"expected {FILE_COUNT * LOCATION_COUNT} locations: {location_count}")
    return FILE_COUNT / (time.perf_counter() - start_time)


def print_rates(title: str, rates: list[float]) -> None:
    print(f"{title}: median {statistics.median(rates):,.0f} paths/s "
          f"({min(rates):,.0f} to {max(rates):,.0f})")


def time_batches(readers: dict[str, BatchReader], paths: list[str], batch_size: int) -> None:
    batches = split_batches(paths, batch_size)
    rates: dict[str, list[float]] = {name: [] for name in readers}
    for _ in range(ROUND_COUNT):
        for name, read_batch in readers.items():
            rates[name].append(measure_rate(lambda: sum(map(read_batch, batches))))
    for name in readers:
        print_rates(f"batches of {batch_size}, {name}", rates[name])


def time_first_lookup(client: ridgeway.Client, path: str, output: Connection) -> None:
    start_time = time.perf_counter()
    client.lookup(path)
    output.send(time.perf_counter() - start_time)


def time_first_answers(client: ridgeway.Client, paths: list[str], start_method: str) -> None:
    multiprocessing.set_start_method(start_method, force=True)
    latencies_ms = []
    for path in paths:
        receiver, sender = multiprocessing.Pipe(duplex=False)
        worker = multiprocessing.Process(target=time_first_lookup, args=(client, path, sender))
        worker.start()
        sender.close()
        latencies_ms.append(receiver.recv() * 1e3)
        worker.join()
    print(f"first answer after {start_method}: median {statistics.median(latencies_ms):.2f} ms, "
          f"maximum {max(latencies_ms):.2f} ms")


def time_data_loader(client: ridgeway.Client, paths: list[str], worker_count: int) -> None:
    loader = importlib.import_module("torch.utils.data").DataLoader(
        LocationCounts(client, split_batches(paths, 256)), batch_size=None,
        num_workers=worker_count, multiprocessing_context="fork")
    print_rates(f"epochs of a DataLoader with {worker_count} workers",
                [measure_rate(lambda: sum(loader)) for _ in range(ROUND_COUNT)])


def time_fsspec(client: ridgeway.Client, root: str, name_count: int) -> None:
    """Compares each call with the client's own calls for the same result."""
    file_system = importlib.import_module("ridgeway.fsspec").RidgewayFileSystem()
    directories = [f"{root}/set-{index:04}" for index in range(1000)]
    for directory in directories:
        client.mkdir(directory, parents=True)
    client.create_many(f"{directory}/manifest.json" for directory in directories)
    large_directory = directories[0]
    paths = [f"{large_directory}/shard-{index:08}.tar" for index in range(name_count)]
    for batch in split_batches(paths, 65536):
        client.create_many((path, 1, [(1, 1), (2, 2), (3, 3)]) for path in batch)

    def find_manifests() -> list[str]:
        names = [f"{root}/{entry.name}/manifest.json" for entry in client.list(root)]
        return sorted(name for name, entry in zip(names, client.lookup_many(names)) if entry)

    cases: dict[str, tuple[Callable[[], object], Callable[[], object]]] = {
        "ls": (lambda: file_system.ls(large_directory, detail=False),
               lambda: sorted(f"{large_directory}/{entry.name}"
                              for entry in client.list(large_directory))),
        "glob */manifest.json": (lambda: file_system.glob(f"{root}/*/manifest.json"),
                                 find_manifests),
        "glob *.tar": (lambda: file_system.glob(f"{large_directory}/*.tar"),
                       lambda: sorted(f"{large_directory}/{entry.name}"
                                      for entry in client.list(large_directory)
                                      if entry.name.endswith(".tar"))),
        "glob **/*.tar": (lambda: file_system.glob(f"{root}/**/*.tar"),
                          lambda: sorted(path for path, _ in client.walk(root)
                                         if path.endswith(".tar"))),
        "sizes": (lambda: file_system.sizes(paths[:4096]),
                  lambda: [entry.size for entry in client.lookup_many(paths[:4096]) if entry])}
    for title, (call_fsspec, call_client) in cases.items():
        if call_fsspec() != call_client():
            raise RuntimeError(f"{title}: the results of fsspec and of the client differ")
        fsspec_s, client_s = (
            statistics.median(timeit.repeat(call, "gc.enable()", number=1, repeat=3))
            for call in (call_fsspec, call_client))
        print(f"fsspec {title}: {fsspec_s:.3f} s, {fsspec_s / client_s:.2f} times the client")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--valkey-port", type=int,
                        help="compare with a scratch server on this local port; needs redis-py")
    parser.add_argument("--loader-workers", type=int, help="time a DataLoader; needs PyTorch")
    parser.add_argument("--fsspec-names", type=int,
                        help="time fsspec on a directory of this many files; needs fsspec")
    arguments = parser.parse_args()
    client = ridgeway.Client()
    root = f"/training-host-{os.getpid()}"
    client.mkdir(root)
    try:
        paths = create_files(client, root)
        for start_method in ("fork", "spawn"):
            time_first_answers(client, paths[:32], start_method)
        readers: dict[str, BatchReader] = {"ridgeway": lambda batch: count_locations(client, batch)}
        if arguments.valkey_port:
            readers |= create_valkey_readers(arguments.valkey_port, paths)
        for batch_size in (256, 4096):
            time_batches(readers, paths, batch_size)
        if arguments.loader_workers:
            time_data_loader(client, paths, arguments.loader_workers)
        if arguments.fsspec_names:
            time_fsspec(client, f"{root}/datasets", arguments.fsspec_names)
    finally:
        client.remove_tree(root, permanent=True)


if __name__ == "__main__":
    main()
