"""Readers of the change feed. Each is a cursor in a file, so any client can continue it."""

import json
import time
from pathlib import Path

import ridgeway

from .client import convert_entry
from .cluster import RECOVERY_TIMEOUT_S, ClusterError
from .context import Context
from .load import LOAD_ROOT_PREFIX

BATCH_LIMIT = 3000


def save_cursor(context: Context, reader: str, path: str, cursor: str) -> None:
    """`reader` is the `client` of the operation that returned the first cursor."""
    temporary_path = context.directory / f"{reader}.tmp"
    temporary_path.write_text(json.dumps([path, cursor]))
    temporary_path.rename(temporary_path.with_suffix(".cursor"))


def start_reader_of_empty_namespace(context: Context) -> None:
    with context.record_interval("change_cursor", "/", client="first-reader") as operation:
        cursor = ridgeway.Client(context.cluster.config).get_change_cursor().decode()
    save_cursor(context, operation.client, "/", cursor)


def record_batch(context: Context, client: ridgeway.Client, cursor_path: Path) -> bool:
    """Returns whether the reader has caught up, or has expired."""
    path, cursor = json.loads(cursor_path.read_text())
    with context.record_call("read_changes", path, workload="feed",
                             client=cursor_path.stem) as read:
        try:
            batch = client.read_changes(cursor, path=path, timeout=0, limit=BATCH_LIMIT)
        except ridgeway.CursorExpiredError:
            read.result = "cursor_expired"
            cursor_path.unlink()
            return True
        read.returned_ns = time.monotonic_ns()
        changes = [each for each in batch.changes if LOAD_ROOT_PREFIX not in each.path]
        read.entries = [(each.path, convert_entry(each.entry)) for each in changes]
        read.details = {"is_complete": len(batch.changes) < BATCH_LIMIT,
                        "changes": [(each.kind, each.destination) for each in changes]}
        save_cursor(context, cursor_path.stem, path, batch.cursor.decode())
    return read.details.get("is_complete", False)


def run_feed_reader(context: Context) -> None:
    client = ridgeway.Client(context.cluster.config, timeout=1.0)
    for _ in context.generate_ticks(0.2):
        for cursor_path in sorted(context.directory.glob("*.cursor")):
            record_batch(context, client, cursor_path)


def read_remaining_changes(context: Context) -> None:
    client = ridgeway.Client(context.cluster.config)
    deadline = time.monotonic() + RECOVERY_TIMEOUT_S
    for cursor_path in sorted(context.directory.glob("*.cursor")):
        while not record_batch(context, client, cursor_path):
            if time.monotonic() > deadline:
                raise ClusterError(f"{cursor_path.stem} lags after {RECOVERY_TIMEOUT_S} s")
