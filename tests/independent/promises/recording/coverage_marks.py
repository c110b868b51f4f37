"""Reads counters that the nodes keep for `RIDGEWAY_COVER`, but do not publish as metrics."""

import functools
import struct
import subprocess
from contextlib import contextmanager
from pathlib import Path
from typing import Iterator

from ..checking.request_path import COVERAGE_MARKS
from .context import Context


@functools.cache
def find_mark_offsets(program: Path) -> dict[str, int]:
    """Returns the offset of the pointer to each counter. A stripped `program` has none."""
    symbols = subprocess.run(["nm", "--demangle", program], capture_output=True, text=True,
                             check=False).stdout.splitlines()
    return {mark: int(line.split()[0], 16) for mark in COVERAGE_MARKS
            for characters in ["{" + ", ".join(f"(char){byte}" for byte in mark.encode()) + "}"]
            for line in symbols if " ridgeway::coverage_counter<" in line and characters in line
            and "guard variable" not in line}


def read_marks(pid: int) -> dict[str, int]:
    """`pid` is a child of this process, and has completed its start."""
    process = Path(f"/proc/{pid}")
    offsets = find_mark_offsets((process / "exe").resolve())
    base_address = int((process / "maps").read_text().partition("-")[0], 16)
    with (process / "mem").open("rb", buffering=0) as memory:
        def read_integer(address: int) -> int:
            memory.seek(address)
            return struct.unpack("<Q", memory.read(8))[0]

        return {mark: read_integer(read_integer(base_address + offset))
                for mark, offset in offsets.items()}


@contextmanager
def record_marks(context: Context) -> Iterator[None]:
    """Records the increases during the block, on the nodes that it does not restart."""
    before = {pid: read_marks(pid) for pid in context.cluster.list_pids()}
    with context.record_interval("counters", "load") as operation:
        yield
        for pid in before.keys() & context.cluster.list_pids():
            for mark, count in read_marks(pid).items():
                operation.details[mark] = operation.details.get(mark, 0) + count - before[pid][mark]
