"""Overwrites, appends and reads of file contents through fsspec."""

import random
from typing import Any

import fsspec
import ridgeway.fsspec  # noqa: F401  (registers the protocol)

from .client import generate_token
from .context import Context
from .mounts import FILE_COUNT, LINE_COUNT, LOG_NAME, describe_lines
from .trash import TIMEOUT_S
from .workers import Worker

FSSPEC_ROOT = "/fsspec"
WORKLOAD = "fsspec_files"
CONFIG_NAME = "fsspec-files"
STORE_NAME = "fsspec-objects"


def open_file_system(context: Context, store_name: str = STORE_NAME) -> Any:
    return fsspec.filesystem("ridgeway", config=str(context.cluster.config.with_stem(CONFIG_NAME)),
                             object_store=str(context.directory / store_name),
                             skip_instance_cache=True)


def write_file(context: Context, file_system: Any, index: int, sequence: int) -> None:
    """Overwrites the file in place, or through a rename."""
    name = f"file-{index}"
    path = f"{FSSPEC_ROOT}/{name}"
    written_path = random.choice((path, f"{path}.tmp"))
    with context.record_call("fsspec_write", name, workload=WORKLOAD,
                             details={"sequence": sequence}):
        with file_system.open(written_path, "w") as file:
            file.write(f"{sequence}\n" * LINE_COUNT)
        if written_path != path:
            file_system.mv(written_path, path)


def read_lines(context: Context, file_system: Any, path: str, kind: str, workload: str) -> None:
    with context.record_call(kind, path.rpartition("/")[2], workload=workload) as operation:
        operation.details = describe_lines(file_system.cat_file(path).decode())


def create_fsspec_files(context: Context) -> None:
    context.cluster.write_config(CONFIG_NAME, f"timeout_s = {TIMEOUT_S}")
    file_system = open_file_system(context)
    file_system.mkdir(FSSPEC_ROOT)
    for index in range(FILE_COUNT):
        write_file(context, file_system, index, 0)


def run_fsspec_writer(context: Context) -> None:
    file_system = open_file_system(context)
    for sequence, _ in enumerate(context.generate_ticks(0.05), start=1):
        write_file(context, file_system, sequence % FILE_COUNT, sequence)
        line = str(generate_token())
        with (context.record_call("fsspec_append", LOG_NAME, workload=WORKLOAD,
                                  details={"line": line}),
              file_system.open(f"{FSSPEC_ROOT}/{LOG_NAME}", "a") as log):
            log.write(line + "\n")


def run_fsspec_reader(context: Context) -> None:
    file_system = open_file_system(context)
    for tick in context.generate_ticks(0.03):
        read_lines(context, file_system, f"{FSSPEC_ROOT}/file-{tick % FILE_COUNT}", "fsspec_read",
                   WORKLOAD)


def record_final_contents(context: Context, store_name: str, root: str, interface: str,
                          workload: str) -> None:
    """Reads the files that `interface`, which is fsspec or the mount, has written below `root`."""
    file_system = open_file_system(context, store_name)
    for index in range(FILE_COUNT):
        read_lines(context, file_system, f"{root}/file-{index}", f"{interface}_read", workload)
    read_lines(context, file_system, f"{root}/{LOG_NAME}", f"{interface}_read_log", workload)


FSSPEC_WORKERS: list[Worker] = [run_fsspec_writer, run_fsspec_reader]
