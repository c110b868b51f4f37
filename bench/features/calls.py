"""Each call through C++, Python and the command line, for ordinary and for extreme entries."""

from collections.abc import Callable, Iterable
from typing import NamedTuple

import ridgeway

from .cluster import Cluster, Rows, check_count, measure_median_ms, measure_seconds

POINT_OPERATIONS = ["create", "lookup", "update", "rename", "delete"]
BULK_OPERATIONS = ["create_many", "lookup_many", "list", "walk", "delete_many"]
CALL_COUNT = 200
COMMAND_COUNT = 10


class Shape(NamedTuple):
    title: str
    depth: int = 3
    name_bytes: int = 24
    location_count: int = 3
    batch_divisor: int = 5  # A batch has the large input's entry count divided by this.


SHAPES = [
    Shape("Ordinary"),
    Shape("Depth 1,000", depth=1000, batch_divisor=100),
    Shape("255-byte names", name_bytes=255, batch_divisor=20),
    Shape("1,024 locations", location_count=1024, batch_divisor=500),
]


class Timer:
    """Times the same calls in the same directory through each interface."""

    def __init__(self, cluster: Cluster, shape: Shape, entry_count: int) -> None:
        self.cluster = cluster
        self.client = ridgeway.Client(cluster.config_path)
        self.shape = shape
        self.batch_size = entry_count // shape.batch_divisor
        self.directory = f"/shape-{SHAPES.index(shape)}" + "/d" * (shape.depth - 2)
        self.locations = [(index, index << 32) for index in range(shape.location_count)]

    def format_path(self, prefix: str, index: int) -> str:
        return f"{self.directory}/{prefix}{index:0{self.shape.name_bytes - 1}}"

    def time_cpp(self) -> list[str]:
        report = self.cluster.read_json(
            "ridgeway-bench", "operations", self.directory, "--calls", CALL_COUNT,
            "--batch-size", self.batch_size, "--name-bytes", self.shape.name_bytes,
            "--locations", self.shape.location_count)
        return ([f"{report['p50_ms'][name]:.2f}" for name in POINT_OPERATIONS]
                + [f"{report['entries_per_s'][name] / 1e3:,.0f}" for name in BULK_OPERATIONS])

    def time_python(self) -> list[str]:
        client, path = self.client, self.format_path
        client.mkdir(self.directory, parents=True, exist_ok=True)
        calls: list[Callable[[int], object]] = [
            lambda index: client.create(path("a", index), locations=self.locations),
            lambda index: client.lookup(path("a", index)),
            lambda index: client.update(path("a", index), size=index),
            lambda index: client.rename(path("a", index), path("b", index)),
            lambda index: client.delete(path("b", index)),
        ]
        paths = [path("c", index) for index in range(self.batch_size)]
        files = [(file_path, 0, self.locations) for file_path in paths]
        return [f"{measure_median_ms(call, CALL_COUNT):.2f}" for call in calls] + [
            self.time_batch(lambda: client.create_many(files)),
            self.time_batch(lambda: client.lookup_many(paths)),
            self.time_batch(lambda: client.list(self.directory)),
            self.time_batch(lambda: (entry for _, entry in client.walk(self.directory))),
            self.time_batch(lambda: client.delete_many(paths)),
        ]

    def time_batch(self, call: Callable[[], Iterable[object]]) -> str:
        def count_entries() -> None:
            count = sum(isinstance(result, ridgeway.Entry) for result in call())
            check_count(f"a batch in shape {self.shape.title!r}", count, self.batch_size)
        return f"{self.batch_size / measure_seconds(count_entries) / 1e3:,.0f}"

    def time_command_line(self) -> list[str]:
        run, path = self.cluster.run_command, self.format_path
        options = [f"--location={server}:{object_id}" for server, object_id in self.locations]
        calls: list[Callable[[int], object]] = [
            lambda index: run("create", path("a", index), *options),
            lambda index: run("lookup", path("a", index)),
            lambda index: run("update", path("a", index), "--size", index),
            lambda index: run("mv", path("a", index), path("b", index)),
            lambda index: run("rm", path("b", index)),
        ]
        latencies = [f"{measure_median_ms(call, COMMAND_COUNT):.0f}" for call in calls]
        self.client.create_many(
            [(path("c", index), 0, self.locations) for index in range(self.batch_size)])
        rates = [f"{self.batch_size / run(command, self.directory).elapsed_s / 1e3:,.0f}"
                 for command in ("ls", "find")]
        return [*latencies, "", "", *rates, ""]


def time_calls(cluster: Cluster, entry_count: int) -> Rows:
    yield (["Entries", "Interface"] + [f"{name}, ms" for name in POINT_OPERATIONS]
           + [f"{name}, k/s" for name in BULK_OPERATIONS])
    for shape in SHAPES:
        timer = Timer(cluster, shape, entry_count)
        yield [f"{shape.title}; batches of {timer.batch_size:,}", "C++", *timer.time_cpp()]
        yield ["", "Python", *timer.time_python()]
        yield ["", "CLI", *timer.time_command_line()]
