"""The HTTP pages of a node: /health, /metrics and the dashboard, and the example alert rules."""

from __future__ import annotations

import http.client
import json
import re
import shutil
import subprocess
from html.parser import HTMLParser
from pathlib import Path
from typing import Any

import pytest

import ridgeway
from local_cluster import REPOSITORY_ROOT, LocalCluster, wait_until

PROMETHEUS_DIRECTORY = REPOSITORY_ROOT / "packaging" / "prometheus"
DASHBOARD_PATHS = ["/", "/dashboard.json"]
# Each name, and the text that the page must show for it.
HOSTILE_NAMES = {
    "<img src=x onerror=alert(1)>": "<img src=x onerror=alert(1)>",
    "<script>document.title=1": "<script>document.title=1",
    "'><svg onload=alert(1)>&amp;": "'><svg onload=alert(1)>&amp;",
    "__proto__": "__proto__",
    "line\nfeed\x1b\u202e": "line\\nfeed\\x1b\\u202e",
    "byte\udcff données": "byte\\xff données",
}


def get_http_port(cluster: LocalCluster, node_number: int = 1) -> int:
    return cluster.get_node_port(node_number) + 1


def get_dashboard_url(cluster: LocalCluster, node_number: int = 1) -> str:
    urls = [node["dashboard_url"] for node in cluster.run_json("status")["nodes"]]
    return str(next(url for url in urls if f":{get_http_port(cluster, node_number)}/" in url))


def fetch_page(cluster: LocalCluster, path: str, node_number: int = 1, method: str = "GET",
               host_header: str | None = None, sends_token: bool = True) -> tuple[int, str]:
    headers = {"Host": host_header} if host_header else {}
    if sends_token and path == "/dashboard.json":
        token = get_dashboard_url(cluster, node_number).partition("#")[2]
        headers["Authorization"] = f"Bearer {token}"
    connection = http.client.HTTPConnection("127.0.0.1", get_http_port(cluster, node_number),
                                            timeout=30)
    try:
        connection.request(method, path, headers=headers)
        response = connection.getresponse()
        return response.status, response.read().decode()
    finally:
        connection.close()


def fetch_metric_totals(cluster: LocalCluster) -> dict[str, float]:
    """Sums each metric over its labels and the nodes."""
    totals: dict[str, float] = {}
    for node_number in cluster.get_node_numbers():
        text = fetch_page(cluster, "/metrics", node_number)[1]
        for name, value in re.findall(r"^(\w+)(?:\{.*\})? (\S+)$", text, re.MULTILINE):
            totals[name] = totals.get(name, 0) + float(value)
    return totals


def fetch_dashboard_data(cluster: LocalCluster, node_number: int = 1) -> Any:
    status_code, body = fetch_page(cluster, "/dashboard.json", node_number)
    assert status_code == 200, body
    return json.loads(body)


class RenderedPage(HTMLParser):
    """The tags of a document, and the text nodes that follow each element with an id."""

    def __init__(self, html: str) -> None:
        super().__init__()
        self.tags: list[str] = []
        self.texts_by_id: dict[str, list[str]] = {}
        self.current_texts: list[str] = []
        self.feed(html)

    def handle_starttag(self, tag: str, attributes: list[tuple[str, str | None]]) -> None:
        self.tags.append(tag)
        if element_id := dict(attributes).get("id"):
            self.current_texts = self.texts_by_id[element_id] = []

    def handle_data(self, text: str) -> None:
        self.current_texts.append(text)


def render_dashboard(cluster: LocalCluster, profile_directory: Path) -> RenderedPage:
    chromium_path = shutil.which("chromium")
    assert chromium_path, "chromium is not on PATH; run scripts/install-dependencies test"
    # The sandbox does not start as root, in a chroot, or in most containers.
    command = [chromium_path, "--headless", "--disable-gpu", "--disable-quic", "--no-first-run",
               "--disable-background-networking", "--disable-component-update", "--disable-sync",
               f"--user-data-dir={profile_directory}", "--window-size=1600,1200",
               "--no-sandbox", "--virtual-time-budget=1000", "--dump-dom",
               get_dashboard_url(cluster)]
    return RenderedPage(subprocess.run(command, capture_output=True, check=True, encoding="utf-8",
                                       timeout=120).stdout)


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


def test_browser_shows_hostile_names_as_text(create_cluster: Any, tmp_path: Path) -> None:
    cluster = create_cluster()
    cluster.run("admin", "balancer", "off")
    for name in HOSTILE_NAMES:
        cluster.run("mkdir", f"/{name}")
        cluster.run("admin", "migrate", f"/{name}", "--to", 2)
    wait_until(lambda: sum(event["kind"] == "migrate" for event in
                           fetch_dashboard_data(cluster)["events"]) == len(HOSTILE_NAMES), "events")
    page = render_dashboard(cluster, tmp_path)
    assert page.texts_by_id["state"][0] == "serving"
    for expected_text in HOSTILE_NAMES.values():
        assert expected_text in page.texts_by_id["shard-map"]
        assert expected_text in page.texts_by_id["heat-map"]
        assert f'"/{expected_text}" to shard 2' in page.texts_by_id["events"]
    assert page.texts_by_id["nodes"].count("up") == cluster.node_count
    assert page.tags.count("script") == 1
    assert not {"img", "svg"} & set(page.tags)
    assert "onerror" not in fetch_page(cluster, "/metrics")[1]


def test_totals_are_marked_partial_without_leaders(create_cluster: Any, tmp_path: Path) -> None:
    cluster = create_cluster()
    assert not cluster.get_status()["counters"]["partial"]
    assert not cluster.run_json("top")["partial"]
    cluster.stop_nodes(2, 3)
    wait_until(lambda: not any(shard["leader"] for shard in
                               fetch_dashboard_data(cluster)["shards"]), "loss of every leader")

    status, top, data = cluster.get_status(), cluster.run_json("top"), fetch_dashboard_data(cluster)
    assert status["counters"]["partial"] and top["partial"] and data["partial_counters"]
    for document in (status, top, data):
        assert [shard["entry_count"] for shard in document["shards"]] == [None] * 3
    for document in (top, data):
        assert [partition["entry_count"] for partition in document["partitions"]] == [None]
    for document in (status, data):
        assert [node["resident_bytes"] is None for node in document["nodes"]] == [False, True, True]
    assert "partial totals: at least 0 splits" in cluster.run("status").stdout
    assert "omit 2 nodes" in cluster.run("top").stdout
    assert "\nridgeway_shards 3\n" in fetch_page(cluster, "/metrics")[1]
    totals = render_dashboard(cluster, tmp_path).texts_by_id["totals"]
    for name in ("Lookups/s", "Entries", "Migrations"):
        assert totals[totals.index(name) + 1] == "≥ 0"
