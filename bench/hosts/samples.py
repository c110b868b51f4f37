"""Records the counters of a host, and on the first generator the state of the cluster."""

from __future__ import annotations

import collections
import contextlib
import os
import re
import threading
import time
import tomllib
import urllib.request
from argparse import Namespace
from collections.abc import Callable
from pathlib import Path
from typing import Any

from .host import Host, StepError, append_record

Sample = dict[str, Any]

SAMPLE_INTERVAL_S = 2
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
MIN_PROGRAM_CPU_S = 1
NODE_COUNTERS = ("cpu_seconds", "lookups", "writes", "shed_requests", "stale_datagrams",
                 "raft_elections", "raft_snapshots")
COUNTER_LINE = re.compile(rf"^ridgeway_({'|'.join(NODE_COUNTERS)})_total\S* (\S+)$", re.MULTILINE)


def read_kernel_counters() -> dict[str, float]:
    cpu_fields = Path("/proc/stat").read_text().split()[1:9]
    user, nice, system, _, _, irq, softirq, steal = (int(field) / TICKS_PER_SECOND
                                                     for field in cpu_fields)
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines()
                     if line.startswith("Udp:"))
    return {"busy_s": user + nice + system + irq + softirq, "steal_s": steal,
            "dropped_datagrams": int(values[names.index("RcvbufErrors")])}


def read_program_counters() -> dict[str, float]:
    """Returns the CPU time of each program, such as an overlay network's, as `program:NAME`."""
    cpu_seconds: dict[str, float] = collections.defaultdict(float)
    for path in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):  # The process has exited.
            name, _, fields = path.read_text(errors="replace").partition("(")[2].rpartition(")")
            ticks = sum(map(int, fields.split()[11:13]))
            cpu_seconds[f"program:{name.partition('/')[0]}"] += ticks / TICKS_PER_SECOND
    return {name: value for name, value in cpu_seconds.items() if value >= MIN_PROGRAM_CPU_S}


def read_node_counters(node_directory: Path) -> dict[str, float]:
    address = tomllib.loads((node_directory / "node.toml").read_text())["metrics_address"]
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{address}/metrics", timeout=SAMPLE_INTERVAL_S) as response:
        text = response.read().decode()
    counters: dict[str, float] = collections.defaultdict(float)
    for name, value in COUNTER_LINE.findall(text):
        counters[name] += float(value)
    pid = (node_directory / "ridgewayd.pid").read_text().strip()
    io_counters = dict(line.split(": ") for line in Path("/proc", pid, "io").open())
    counters["disk_write_bytes"] = int(io_counters["write_bytes"])
    return counters


class HostSampler:
    """Returns the increases since the previous sample. A counter that fell has none."""

    def __init__(self, host: Host) -> None:
        self._host = host
        self._previous_values: dict[tuple[str, str], float] = {}

    def read_sample(self) -> Sample:
        sources = {"kernel": read_kernel_counters(), "programs": read_program_counters()}
        for path in self._host.node_directory.glob("node-*"):
            with contextlib.suppress(OSError):  # The node is down.
                sources[path.name] = read_node_counters(path)
        increases: dict[str, float] = collections.defaultdict(float)
        for source, counters in sources.items():
            for name, value in counters.items():
                increases[name] += max(0, value - self._previous_values.get((source, name), value))
                self._previous_values[source, name] = value
        return {"increases": {name: round(value, 2) for name, value in increases.items() if value}}


def read_cluster_sample(host: Host) -> Sample:
    try:
        status = host.run_client("status", "--timeout", SAMPLE_INTERVAL_S)
    except StepError as error:
        return {"error": str(error)}
    nodes = [node for node in status["nodes"] if node["state"] == "up"]
    node_ids = {node["id"] for node in nodes}
    shards = status["shards"]
    replica_counts = [len(node_ids.intersection(shard["replicas"])) for shard in shards]
    return {"settled": status["settled"], "up_nodes": len(nodes), "shards": len(shards),
            "leaderless_shards": sum(not shard["leader"] for shard in shards),
            "degraded_shards": sum(count < 3 for count in replica_counts),
            "entries": sum(shard["entry_count"] or 0 for shard in shards),
            "partitions": sum(shard["partition_count"] or 0 for shard in shards),
            "max_node_mib": max((node["resident_bytes"] or 0 for node in nodes), default=0) >> 20,
            "min_free_disk_mib":
                min((node["free_disk_bytes"] or 0 for node in nodes), default=0) >> 20,
            **{name: status["counters"][name]
               for name in ("migrations", "aborted_migrations", "max_write_pause_ms")},
            "warnings": len(status["warnings"])}


def format_cluster_sample(sample: Sample) -> str:
    return " ".join(f"{name}={value}" for name, value in sample.items())


def record_forever(path: Path, read_sample: Callable[[], Sample]) -> None:
    """Samples at multiples of the interval, so that the samples of all hosts are simultaneous."""
    while True:
        sample_time = time.time()
        append_record(path, {"time": round(sample_time, 2), **read_sample()})
        time.sleep(SAMPLE_INTERVAL_S - time.time() % SAMPLE_INTERVAL_S)


def record_samples(host: Host, _options: Namespace) -> None:
    """The sampler, which `prepare` starts."""
    if host.is_first_generator:
        threading.Thread(target=record_forever, daemon=True, args=(
            host.record_directory / "cluster.jsonl", lambda: read_cluster_sample(host))).start()
    record_forever(host.record_directory / "samples.jsonl", HostSampler(host).read_sample)
