"""The client processes of a run."""

import multiprocessing
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from typing import Callable, Iterator

from ..history import DEFAULT_TIMEOUT_S
from . import background, flat_workloads
from .context import RENAME_WRITER_COUNT, Context
from .grants import run_restricted_client
from .tree_workload import run_tree_client

SHORT_TIMEOUT_S = 0.1  # Causes `unavailable` and `outcome_unknown` during a failover.
SHUTDOWN_TIMEOUT_S = 60

Worker = Callable[[Context], None]


def list_process_workers() -> list[list[Worker]]:
    """Returns the threads of each process."""
    tree_clients: list[Worker] = [
        partial(run_tree_client, timeout_s=timeout_s)
        for timeout_s in (DEFAULT_TIMEOUT_S, DEFAULT_TIMEOUT_S, SHORT_TIMEOUT_S)]
    return [
        *[tree_clients] * 3,
        [partial(flat_workloads.run_rename_writer, writer_index=index,
                 timeout_s=SHORT_TIMEOUT_S if index % 2 else DEFAULT_TIMEOUT_S)
         for index in range(RENAME_WRITER_COUNT)],
        [flat_workloads.run_rename_reader] * 2,
        [flat_workloads.run_batch_client, background.run_log_filler, run_restricted_client],
        [flat_workloads.run_forking_client],
        [flat_workloads.run_scanner],
        [background.run_repartitioner] * 2,
        [background.run_backups],
        [background.run_stall_monitor],
    ]


def run_threads(context: Context, workers: list[Worker]) -> None:
    if len(workers) == 1:
        workers[0](context)  # A forked child cannot join the executor's threads when it exits.
        return
    with ThreadPoolExecutor(len(workers)) as executor:
        for future in [executor.submit(worker, context) for worker in workers]:
            future.result()


@contextmanager
def run_workers(context: Context, process_workers: list[list[Worker]]) -> Iterator[None]:
    """Runs a process for each item of `process_workers`, with a thread for each worker."""
    context.is_stopping.value = False
    processes = [multiprocessing.Process(target=run_threads, args=(context, workers))
                 for workers in process_workers]
    for process in processes:
        process.start()
    try:
        yield
    finally:
        context.is_stopping.value = True
        for process in processes:
            process.join(SHUTDOWN_TIMEOUT_S)
            process.kill()
    statuses = [process.exitcode for process in processes]
    if any(status != 0 for status in statuses):
        raise ChildProcessError(f"the client processes exited with the statuses {statuses}")
