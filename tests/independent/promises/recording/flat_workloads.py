"""Workloads on large flat directories. Each file has a unique name and one writer."""

import multiprocessing
import random
import time

from ..checking.scans import FLAT_ROOT
from ..history import SERVER_COUNT
from .client import RecordingClient, generate_token
from .context import RENAME_WRITER_COUNT, Context

FLAT_DIRECTORIES = [f"{FLAT_ROOT}/{index}" for index in range(6)]
BATCH_DIRECTORY = f"{FLAT_ROOT}/batch"  # Only the balancer repartitions it.
BATCH_SIZE = 100


def get_file_paths(writer_index: int, file_index: int) -> tuple[str, str, str]:
    """Returns the file's key, and its paths before and after the rename."""
    key = f"{writer_index}-{file_index}"
    source = FLAT_DIRECTORIES[file_index % len(FLAT_DIRECTORIES)]
    destination = FLAT_DIRECTORIES[file_index // 7 % len(FLAT_DIRECTORIES)]
    return key, f"{source}/{key}", f"{destination}/{key}-renamed"


def run_rename_writer(context: Context, writer_index: int, timeout_s: float) -> None:
    """Creates, renames, updates and sometimes deletes each file, until a write fails."""
    client = context.open_client("rename", timeout_s)
    for file_index, _ in enumerate(context.generate_ticks(0.02)):
        key, source, destination = get_file_paths(writer_index, file_index)
        context.file_indexes[writer_index] = file_index
        creation = client.call("create", source, key)
        if creation.result != "ok" or client.call("rename", source, key,
                                                  destination).result != "ok":
            continue
        update = client.call("update", destination, key, creation_token=creation.token)
        if update.result == "ok" and file_index % 3 == 0:
            client.call("delete", destination, key)


def run_rename_reader(context: Context) -> None:
    """Reads both names of a recent file. Each client is rarely used, so its routes are stale."""
    clients = [context.open_client("rename", 0.3) for _ in range(12)]
    for _ in context.generate_ticks(0.011):
        writer_index = random.randrange(RENAME_WRITER_COUNT)
        age = random.choice((0, 0, 0, 1, 2, random.randrange(200)))
        key, *paths = get_file_paths(writer_index, max(0, context.file_indexes[writer_index] - age))
        for path in paths * 2:
            random.choice(clients).call("lookup", path, key)


def run_file_writer(context: Context, workload: str, source_directory: str,
                    destination_directory: str, interval_s: float = 0) -> None:
    """Creates and renames new files, reads either name with another client, and deletes some."""
    writer, reader = (context.open_client(workload) for _ in range(2))
    while not context.is_stopping.value:
        key = f"{generate_token():x}"
        source, destination = f"{source_directory}/{key}", f"{destination_directory}/{key}-renamed"
        if writer.call("create", source, key).result == "ok":
            is_renamed = writer.call("rename", source, key, destination).result == "ok"
            reader.call("lookup", random.choice((source, destination)), key)
            if is_renamed and random.random() < 0.3:
                writer.call("delete", destination, key)
        time.sleep(interval_s)


def run_batch_client(context: Context) -> None:
    client = context.open_client("batch", 1.0)
    for tick in context.generate_ticks(0.2):
        paths = [f"{BATCH_DIRECTORY}/batch-{tick}-{index}" for index in range(BATCH_SIZE)]
        created = [each.path for each in client.call_batch("create", paths) if each.result == "ok"]
        client.call_batch("delete", created[:10])
        client.call_batch("lookup", paths[:20])


def write_files(client: RecordingClient, prefix: str) -> None:
    for index in range(5):
        key = f"{prefix}-{index}"
        path = f"{FLAT_DIRECTORIES[index]}/{key}"
        client.call("create", path, key)
        client.call("lookup", path, key)


def run_forking_client(context: Context) -> None:
    """A parent and two children write through one inherited client at the same time."""
    client = context.open_client("fork", 1.0)
    for tick in context.generate_ticks(0.5):
        children = [multiprocessing.Process(target=write_files,
                                            args=(client, f"fork-{tick}-{index}"))
                    for index in range(2)]
        for child in children:
            child.start()
        write_files(client, f"fork-{tick}-parent")
        for child in children:
            child.join()
            if child.exitcode != 0:
                raise ChildProcessError(f"a forked client exited with status {child.exitcode}")


def run_scanner(context: Context) -> None:
    client = context.open_client("scan")
    for tick in context.generate_ticks(0.7):
        if tick % 30 == 0:
            client.record_listing(BATCH_DIRECTORY)
        elif tick % 10 == 0:
            client.record_walk("walk", FLAT_ROOT, server=random.randrange(SERVER_COUNT))
        elif tick % 2 == 0:
            client.record_walk("walk", random.choice(FLAT_DIRECTORIES))
        else:
            client.record_listing(random.choice(FLAT_DIRECTORIES))
