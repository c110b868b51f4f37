"""A quota whose directory spans shards, and the usage of quotas."""

import time

from ..history import Operation
from .context import Context

LIMITED_DIRECTORY = "/limited"
OUTSIDE_FILE = "/outside-quota"
ENTRY_LIMIT = 40
PROBE_COUNT = 10
PROPAGATION_DELAY_S = 2.0


class QuotaExperiment:
    """The usage alternates between ENTRY_LIMIT and half of it, with a fault after each change."""

    def __init__(self, context: Context) -> None:
        self._client = context.open_client("quota", 30.0)
        self._paths = [f"{LIMITED_DIRECTORY}/{index}" for index in range(ENTRY_LIMIT)]
        self._entry_count = 0
        self._client.call("mkdir", LIMITED_DIRECTORY, allowed_results=["ok"])
        self._client.call("create", OUTSIDE_FILE, allowed_results=["ok"])
        self._client.client.set_quota(LIMITED_DIRECTORY, entries=ENTRY_LIMIT)
        context.cluster.run_command("admin", "split", LIMITED_DIRECTORY, "--fragments", 4)

    def record_step(self) -> None:
        """Every shard must have a leader."""
        time.sleep(PROPAGATION_DELAY_S)
        if self._entry_count < ENTRY_LIMIT:
            for path in self._paths[self._entry_count:]:
                self._client.call("create", path, allowed_results=["ok"])
            self._entry_count = ENTRY_LIMIT
            return
        self._probe_full_directory()
        self._entry_count = ENTRY_LIMIT // 2
        for path in self._paths[self._entry_count:]:
            self._client.call("rename", path, destination=f"{path}-renamed", allowed_results=["ok"])
            self._client.call("delete", f"{path}-renamed", allowed_results=["ok"])

    def _probe_full_directory(self) -> None:
        for _ in range(PROBE_COUNT):
            path = f"{LIMITED_DIRECTORY}/{time.monotonic_ns()}"
            for kind in ("create", "mkdir"):
                self._client.call(kind, path, allowed_results=["quota_exceeded"])
            self._client.call("rename", OUTSIDE_FILE, destination=path,
                              allowed_results=["quota_exceeded"])


def record_quota_usages(context: Context, directories: list[str]) -> None:
    """No write may have been in progress for PROPAGATION_DELAY_S."""
    client = context.open_client("final").client
    for directory in directories:
        if quota := client.get_quota(directory):
            sizes = [entry.size for _, entry in client.walk(directory)]
            context.writer.append(Operation("quota_usage", directory, details={
                "is_exact": quota.is_exact, "usage": [quota.entry_count, quota.size_bytes],
                "walk_totals": [len(sizes), sum(sizes)]}))
