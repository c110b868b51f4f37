"""What the processes of a run share."""

import ctypes
import mmap
import time
from contextlib import contextmanager
from pathlib import Path
from typing import Any, Iterator, Sequence

from ..history import DEFAULT_TIMEOUT_S, HistoryWriter, Operation
from .client import RecordingClient, get_error_name
from .cluster import Cluster, CommandError

RENAME_WRITER_COUNT = 4


class Context:
    """All contexts of one `directory` share their counters, through a mapped file."""

    def __init__(self, directory: Path, cluster: Cluster, spare_cores: list[int]) -> None:
        self.spare_cores = spare_cores  # Those of no scenario.
        self.directory = directory
        self.cluster = cluster
        self.writer = HistoryWriter(directory, "history")
        self.writes_attributes = False
        with (directory / "shared-counters").open("a+b") as file:
            file.truncate(mmap.PAGESIZE)
            memory = mmap.mmap(file.fileno(), mmap.PAGESIZE)
        self.round_index = ctypes.c_int32.from_buffer(memory, 0)
        self.is_stopping = ctypes.c_bool.from_buffer(memory, 4)
        self.are_backups_enabled = ctypes.c_bool.from_buffer(memory, 5)
        self.updated_index = ctypes.c_int32.from_buffer(memory, 8)
        self.file_indexes = (ctypes.c_int32 * RENAME_WRITER_COUNT).from_buffer(memory, 12)

    def open_client(self, workload: str, timeout_s: float = DEFAULT_TIMEOUT_S) -> RecordingClient:
        return RecordingClient(self.cluster.config, self.writer, workload, timeout_s,
                               self.writes_attributes)

    def generate_ticks(self, interval_s: float) -> Iterator[int]:
        """Yields at multiples of `interval_s`, in all processes at once, until the run stops."""
        while not self.is_stopping.value:
            tick = int(time.monotonic() / interval_s) + 1
            time.sleep(max(0.0, tick * interval_s - time.monotonic()))
            yield tick

    @contextmanager
    def record_interval(self, kind: str, path: str = "", **fields: Any) -> Iterator[Operation]:
        """Records the block as an operation. A CommandError becomes its result."""
        operation = Operation(kind, path, time.monotonic_ns(), **fields)
        try:
            yield operation
        except CommandError as error:
            operation.result = str(error)
        finally:
            operation.returned_ns = operation.returned_ns or time.monotonic_ns()
            self.writer.append(operation)

    @contextmanager
    def record_call(self, kind: str, path: str = "", **fields: Any) -> Iterator[Operation]:
        """Records the block as an operation. A client's OSError becomes its result."""
        with self.record_interval(kind, path, **fields) as operation:
            try:
                yield operation
            except OSError as error:
                operation.result = get_error_name(error)

    @contextmanager
    def record_counters(self, name: str, nodes: Sequence[int] = ()) -> Iterator[None]:
        """Records the increase of each counter of `nodes`, by default all, during the block."""
        before = self.cluster.read_metrics(nodes or self.cluster.nodes)
        start_ns = time.monotonic_ns()
        yield
        after = self.cluster.read_metrics(nodes or self.cluster.nodes)
        self.writer.append(Operation("counters", name, start_ns, time.monotonic_ns(), details={
            metric: value - before[metric] for metric, value in after.items()
            if metric.endswith("_total") and value > before[metric]}))
