"""Writes that get no reply, and so are retried, while their partition migrates away and back."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any, Callable

from .client import RecordingClient
from .cluster import run_command
from .context import Context
from .network import PrivateNetwork

RETRY_DURATION_S = 0.1  # Exceeds the retransmission timeout of a write.
ROUND_COUNT = 3


class RetryExperiment:
    """A second execution fails its write, or creates a file again that was deleted meanwhile."""

    def __init__(self, context: Context, network: PrivateNetwork) -> None:
        self._context = context
        self._network = network
        self._tcp_config = context.cluster.write_config("tcp", "force_tcp = true")
        self._observer = RecordingClient(self._tcp_config, context.writer, "retry")

    def record_rounds(self) -> None:
        shard_pairs = itertools.cycle(itertools.pairwise(self._context.cluster.nodes))
        for index, (_, has_stale_route) in enumerate(
                itertools.product(range(ROUND_COUNT), (False, True))):
            self._record_round(f"/retries-{index}", *next(shard_pairs), has_stale_route)

    def _migrate(self, directory: str, shard: int) -> None:
        run_command("--config", self._tcp_config, "admin", "migrate", directory, "--to", shard)

    def _prepare_writes(self, directory: str) -> list[Callable[[], object]]:
        """Each write has its own client, which has cached the route of `directory`."""
        cases: list[tuple[str, str, dict[str, Any]]] = [
            ("created", "create", {}), ("recreated", "create", {}), ("directory", "mkdir", {}),
            ("updated", "update", {}), ("deleted", "delete", {}),
            ("renamed", "rename", {"destination": f"{directory}/destination"}),
            ("moved", "rename", {"destination": f"{directory}-destination"})]
        writes: list[Callable[[], object]] = []
        for name, kind, arguments in cases:
            client = self._context.open_client("retry")
            path = f"{directory}/{name}"
            is_new = kind in ("create", "mkdir")
            entry = client.call("create", f"{path}-route" if is_new else path,
                                allowed_results=["ok"]).entry
            if kind == "update" and entry:
                arguments = {"if_version": entry.version}
            writes.append(partial(client.call, kind, path, allowed_results=["ok"], **arguments))
        return writes

    def _record_round(self, directory: str, source: int, destination: int,
                      has_stale_route: bool) -> None:
        self._observer.call("mkdir", directory, allowed_results=["ok"])
        self._migrate(directory, source)
        writes = self._prepare_writes(directory)
        if has_stale_route:
            self._migrate(directory, destination)
        self._network.drop_reply_datagrams()
        with ThreadPoolExecutor(len(writes)) as executor:
            futures = [executor.submit(write) for write in writes]
            time.sleep(RETRY_DURATION_S)
            deletion = self._observer.call("delete", f"{directory}/recreated",
                                           allowed_results=["ok", "not_found"])
            with self._context.record_interval("migrate_back", directory):
                if not has_stale_route:
                    self._migrate(directory, destination)
                    time.sleep(RETRY_DURATION_S)
                self._migrate(directory, source)
            time.sleep(RETRY_DURATION_S)
            self._network.remove_rules()
        for future in futures:
            future.result()
        self._observer.call("lookup", f"{directory}/recreated",
                            allowed_results=["not_found" if deletion.result == "ok" else "ok"])
