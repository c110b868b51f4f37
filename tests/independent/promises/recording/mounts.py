"""Two mounts of one directory, which stand for two hosts."""

import os
import random
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path
from typing import Any, Iterator

from ..checking.mounts import MOUNTED_ROOT
from .client import generate_token
from .context import Context
from .trash import TIMEOUT_S
from .workers import Worker

FILE_COUNT = 2
LINE_COUNT = 1000
LOG_NAME = "log"
STORE_NAME = "objects"


def list_mount_points(context: Context) -> list[Path]:
    return [context.directory / f"mount-{index}" for index in range(2)]


def write_file(context: Context, index: int, sequence: int) -> None:
    """Overwrites the file in place, or through a rename, on the first mount."""
    path = list_mount_points(context)[0] / f"file-{index}"
    written_path = random.choice((path, path.with_suffix(".tmp")))
    with context.record_call("mount_write", path.name, workload="mount",
                             details={"sequence": sequence}):
        written_path.write_text(f"{sequence}\n" * LINE_COUNT)
        if written_path != path:
            written_path.replace(path)


def describe_lines(text: str) -> dict[str, Any]:
    """The checker compares `expected_line_count` only for a file that is overwritten."""
    lines = text.splitlines()
    return {"line_count": len(lines), "lines": list(dict.fromkeys(lines)),
            "expected_line_count": LINE_COUNT}


def read_lines(context: Context, kind: str, name: str) -> None:
    with context.record_call(kind, name, workload="mount") as operation:
        operation.details = describe_lines((list_mount_points(context)[1] / name).read_text())


def run_mount_writer(context: Context) -> None:
    for sequence, _ in enumerate(context.generate_ticks(0.05), start=1):
        write_file(context, sequence % FILE_COUNT, sequence)


def run_mount_reader(context: Context) -> None:
    for tick in context.generate_ticks(0.03):
        read_lines(context, "mount_read", f"file-{tick % FILE_COUNT}")


def race_for_lock(context: Context, name: str, mount_point: Path) -> None:
    """Creates `name` exclusively, and then appends a unique line to the log."""
    with context.record_call("mount_lock", name, workload="mount"):
        os.close(os.open(mount_point / name, os.O_WRONLY | os.O_CREAT | os.O_EXCL))
    line = str(generate_token())
    with (context.record_call("mount_append", LOG_NAME, workload="mount", details={"line": line}),
          (mount_point / LOG_NAME).open("a") as log):
        log.write(line + "\n")


def run_mount_races(context: Context) -> None:
    with ThreadPoolExecutor(2) as executor:
        for tick in context.generate_ticks(0.2):
            list(executor.map(partial(race_for_lock, context, f"lock-{tick}"),
                              list_mount_points(context)))


MOUNT_WORKERS: list[Worker] = [run_mount_writer, run_mount_reader, run_mount_races]


@contextmanager
def mount_directory(context: Context) -> Iterator[None]:
    """Reads the log at the end."""
    context.open_client("setup", TIMEOUT_S).call("mkdir", MOUNTED_ROOT)
    with ExitStack() as stack:
        for mount_point in list_mount_points(context):
            mount_point.mkdir()
            context.cluster.run_command(
                "mount", mount_point, "--root", MOUNTED_ROOT, "--timeout", TIMEOUT_S,
                "--object-store", context.directory / STORE_NAME)
            stack.callback(subprocess.check_call, ["umount", "--lazy", mount_point])
        for index in range(FILE_COUNT):
            write_file(context, index, 0)
        (list_mount_points(context)[0] / LOG_NAME).touch()
        yield
        read_lines(context, "mount_read_log", LOG_NAME)
