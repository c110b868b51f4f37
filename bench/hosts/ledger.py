"""A record of acknowledged writes on a generator's disk, which outlasts an outage of the cluster.

A workload's final pass needs the cluster directly after the run. This record can be verified at any
later time, as after a restart of all hosts.
"""

from __future__ import annotations

import asyncio
import itertools
import json
import random
import sys
import time
from argparse import Namespace
from pathlib import Path
from typing import TextIO

import ridgeway

from .host import Host, StepError, append_record

WRITER_COUNT = 16
TIMEOUT_S = 60

# The path and the size of a file, or None if it does not exist.
State = tuple[str, int] | None


def get_root(host: Host, name: str) -> str:
    return f"/benchmark-ledgers/{name}/{host.generators.index(host.name)}"


async def change_state(client: ridgeway.AsyncClient, old: State, new: State) -> None:
    if old is None:
        assert new is not None
        await client.create(new[0], size=new[1])
    elif new is None:
        await client.delete(old[0])
    elif old[0] == new[0]:
        await client.update(new[0], size=new[1])
    else:
        await client.rename(old[0], new[0])


def report_failure(failure_path: Path, start_time: float, old: State, new: State,
                   error: OSError) -> None:
    failure = {"time": round(start_time, 2), "duration_s": round(time.time() - start_time, 2),
               "old": old, "new": new, "error": f"{type(error).__name__}: {error}"}
    append_record(failure_path, failure)
    print("failed write:", json.dumps(failure), file=sys.stderr)


async def run_writer(client: ridgeway.AsyncClient, root: str, writer_index: int, end_time: float,
                     output: TextIO, failure_path: Path) -> None:
    """Creates, updates, renames and deletes each file, but stops at a random one of these steps."""
    for file_index in itertools.count():
        name = f"{writer_index}-{file_index}"
        source, destination = (f"{root}/{index}/{name}"
                               for index in random.sample(range(WRITER_COUNT), 2))
        size = random.getrandbits(40)
        states: list[State] = [None, (source, size), (source, size + 1), (destination, size + 1),
                               None]
        states = states[:random.randint(2, len(states))]
        allowed_states, error_name = states[-1:], None
        for old, new in itertools.pairwise(states):
            start_time = time.time()
            try:
                await change_state(client, old, new)
            except OSError as error:
                report_failure(failure_path, start_time, old, new, error)
                is_in_doubt = isinstance(error, ridgeway.OutcomeUnknownError)
                allowed_states, error_name = [old, new] if is_in_doubt else [old], repr(error)
                break
        print(json.dumps({"name": name, "states": allowed_states, "error": error_name}),
              file=output)
        if time.monotonic() >= end_time:
            return


async def run_writers(host: Host, name: str, duration_s: float) -> None:
    root = get_root(host, name)
    failure_path = host.record_directory / f"{name}.failures.jsonl"
    async with ridgeway.AsyncClient(host.config_path, timeout=TIMEOUT_S) as client:
        await client.mkdir(root, parents=True)
        for index in range(WRITER_COUNT):
            await client.mkdir(f"{root}/{index}")
        end_time = time.monotonic() + duration_s
        with (host.directory / f"{name}.ledger").open("x") as output:
            await asyncio.gather(*(run_writer(client, root, index, end_time, output, failure_path)
                                   for index in range(WRITER_COUNT)))


def record_ledger(host: Host, options: Namespace) -> None:
    """A generator writes files, and records the states that each of them may have."""
    if host.is_generator:
        asyncio.run(run_writers(host, options.name, options.duration))


def verify_ledger(host: Host, options: Namespace) -> None:
    """A generator compares the namespace with its ledger."""
    if not host.is_generator:
        return
    with (host.directory / f"{options.name}.ledger").open() as ledger:
        records = [json.loads(line) for line in ledger]
    found_states: dict[str, list[list[str | int] | None]] = {}
    with ridgeway.Client(host.config_path, timeout=TIMEOUT_S) as client:
        for path, entry in client.walk(get_root(host, options.name)):
            if entry.type == "file":
                found_states.setdefault(path.rpartition("/")[2], []).append([path, entry.size])
    mismatches = []
    for record in records:
        states = found_states.pop(record["name"], [None])
        if len(states) != 1 or states[0] not in record["states"]:
            mismatches.append(f"expected one of {record['states']}, found {states}")
    mismatches += [f"expected no file, found {states}" for states in found_states.values()]
    failure_count = sum(record["error"] is not None for record in records)
    print(f"{len(records)} files, {failure_count} failed writes, {len(mismatches)} mismatches")
    if mismatches:
        raise StepError(f"the first mismatch of ledger {options.name}: {mismatches[0]}")
