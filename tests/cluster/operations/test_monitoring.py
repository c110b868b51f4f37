"""The HTTP pages of a node: /health, /metrics and the dashboard, and the example alert rules."""

from __future__ import annotations

import contextlib
import csv
import http.client
import json
import re
import shutil
import socket
import subprocess
import time
from pathlib import Path
from typing import Any

import pytest

import ridgeway
from http_pages import fetch_dashboard_data, fetch_page, get_dashboard_url, get_http_port
from local_cluster import REPOSITORY_ROOT, LocalCluster, wait_until

PROMETHEUS_DIRECTORY = REPOSITORY_ROOT / "packaging" / "prometheus"
DASHBOARD_PATHS = ["/", "/dashboard.json"]


def fetch_metric_totals(cluster: LocalCluster) -> dict[str, float]:
    """Sums each metric over its labels and the nodes."""
    totals: dict[str, float] = {}
    for node_number in cluster.get_node_numbers():
        text = fetch_page(cluster, "/metrics", node_number)[1]
        for name, value in re.findall(r"^(\w+)(?:\{.*\})? (\S+)$", text, re.MULTILINE):
            totals[name] = totals.get(name, 0) + float(value)
    return totals


def test_every_node_is_healthy(cluster: LocalCluster) -> None:
    for node_number in cluster.get_node_numbers():
        wait_until(lambda: fetch_page(cluster, "/health", node_number) == (200, "ok\n"), "/health")


def test_metrics_count_requests_and_sample_their_latency(cluster: LocalCluster,
                                                         directory: str) -> None:
    paths = [f"{directory}/{index}" for index in range(340)]
    before = fetch_metric_totals(cluster)
    client = ridgeway.Client(cluster.config_path)
    for path in paths:
        client.create(path)
        client.lookup(path)
    increases = {name.removeprefix("ridgeway_"): value - before[name]
                 for name, value in fetch_metric_totals(cluster).items()}
    for operation in ("lookup", "write"):
        request_count = increases[f"{operation}s_total"]
        assert request_count >= len(paths)
        assert increases[f"{operation}_latency_seconds_count"] == pytest.approx(request_count / 17,
                                                                                abs=3)
        assert increases[f"{operation}_latency_seconds_sum"] > 0
    assert increases["log_sync_seconds_count"] >= 2 * len(paths)


def test_trace_has_each_stage_of_recent_requests(cluster: LocalCluster, directory: str) -> None:
    client = ridgeway.Client(cluster.config_path)
    start_time = time.time()
    client.create(f"{directory}/file")
    client.lookup(f"{directory}/file")
    rows = [row for node_number in cluster.get_node_numbers()
            for row in csv.DictReader(fetch_page(cluster, "/trace", node_number)[1].splitlines())
            if start_time - 1.01 < float(row["time"]) < time.time()]
    assert {row["stage"] for row in rows} >= {
        "read_received", "read_confirmed", "read_answered", "write_received", "write_proposed",
        "write_answered", "log_sync", "task"}
    assert all(float(row["mean_us"]) <= int(row["max_us"]) + 1 for row in rows)


def test_alert_rules_and_manual_name_only_existing_metrics(cluster: LocalCluster) -> None:
    existing_names = {re.sub("_bucket$", "", name) for name in fetch_metric_totals(cluster)}
    for path in (PROMETHEUS_DIRECTORY / "alerts.yml", REPOSITORY_ROOT / "docs" / "monitoring.md"):
        names = set(re.findall(r"\b(ridgeway_\w+?)(?:_bucket)?\b", path.read_text()))
        assert len(names) > 10
        assert names - existing_names == set()


@pytest.mark.skipif(not shutil.which("promtool"), reason="promtool is not on PATH")
def test_promtool_accepts_the_rules_and_the_metrics(cluster: LocalCluster) -> None:
    subprocess.run(["promtool", "check", "config", PROMETHEUS_DIRECTORY / "prometheus.yml"],
                   check=True)
    subprocess.run(["promtool", "check", "metrics"], input=fetch_page(cluster, "/metrics")[1],
                   text=True, check=True)


@pytest.mark.skipif(not shutil.which("promtool"), reason="promtool is not on PATH")
def test_critical_alert_fires_when_a_shard_or_the_cluster_is_down() -> None:
    subprocess.run(["promtool", "test", "rules", Path(__file__).with_name("alerts_test.yml")],
                   check=True)


@pytest.mark.parametrize("partial_request", [b"", b"GET /metrics HTTP/1.1\r\nHost:"])
def test_idle_connections_block_no_scrape(cluster: LocalCluster, partial_request: bytes) -> None:
    with contextlib.ExitStack() as stack:
        connections = []
        for _ in range(200):
            connections.append(stack.enter_context(
                socket.create_connection(("127.0.0.1", get_http_port(cluster)), timeout=10)))
            connections[-1].sendall(partial_request)
        assert fetch_page(cluster, "/metrics?ignored=1")[0] == 200
        with contextlib.suppress(ConnectionResetError):
            assert connections[0].recv(1) == b""


def test_malformed_request_is_refused(cluster: LocalCluster) -> None:
    with socket.create_connection(("127.0.0.1", get_http_port(cluster)), timeout=10) as connection:
        connection.sendall(b"\x16\x03\x01 not HTTP\r\n\r\n")
        assert connection.recv(100).startswith(b"HTTP/1.1 400")


def test_metrics_address_may_be_ipv6(create_cluster: Any) -> None:
    try:
        socket.create_server(("::1", 0), family=socket.AF_INET6).close()
    except OSError:
        pytest.skip("the host has no IPv6 loopback address")
    cluster = create_cluster(node_count=1)
    cluster.stop()
    port, config_path = get_http_port(cluster), cluster.get_node_directory(1) / "node.toml"
    config_path.write_text(config_path.read_text().replace(f"127.0.0.1:{port}", f"[::1]:{port}"))
    cluster.start()
    assert cluster.get_status()["nodes"][0]["metrics_url"] == f"http://[::1]:{port}/metrics"
    for path in ("/metrics", "/"):
        with contextlib.closing(http.client.HTTPConnection("::1", port, timeout=30)) as connection:
            connection.request("GET", path)
            assert connection.getresponse().status == 200


def test_dashboard_needs_a_loopback_host_header(cluster: LocalCluster) -> None:
    for path in DASHBOARD_PATHS:
        assert fetch_page(cluster, path, host_header="localhost:8080")[0] == 200
        assert fetch_page(cluster, path, host_header="rebound.example")[0] == 403
        assert fetch_page(cluster, path, method="POST")[0] == 405
    assert fetch_page(cluster, "/metrics", host_header="node.example")[0] == 200


def test_dashboard_data_needs_the_token(cluster: LocalCluster) -> None:
    status_code, body = fetch_page(cluster, "/dashboard.json", sends_token=False)
    assert status_code == 403
    assert "dashboard_url" in body
    assert get_dashboard_url(cluster).partition("#")[2] not in fetch_page(cluster, "/metrics")[1]


def test_every_node_serves_the_sizes_and_shards_of_partitions(cluster: LocalCluster,
                                                              directory: str) -> None:
    lines = "".join(json.dumps({"path": f"{directory}/{index}"}) + "\n" for index in range(500))
    cluster.run("import", "-", stdin=lines.encode())
    cluster.run("admin", "migrate", directory, "--to", 2)

    def has_partition(node_number: int) -> bool:
        return any((each["path"], each["shard"], each["entry_count"]) == (directory, 2, 500)
                   for each in fetch_dashboard_data(cluster, node_number)["partitions"])

    for node_number in cluster.get_node_numbers():
        wait_until(lambda: has_partition(node_number), f"{directory} on node {node_number}")
