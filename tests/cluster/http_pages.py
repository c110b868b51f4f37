"""Fetches the HTTP pages of a node of a local cluster."""

from __future__ import annotations

import http.client
import json
from typing import Any

from local_cluster import LocalCluster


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


def fetch_dashboard_data(cluster: LocalCluster, node_number: int = 1) -> Any:
    status_code, body = fetch_page(cluster, "/dashboard.json", node_number)
    assert status_code == 200, body
    return json.loads(body)
