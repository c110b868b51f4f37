"""Two restarted failure domains cannot tell which of their clocks is wrong."""

import contextlib
import subprocess
import time

import pytest
import ridgeway

from local_cluster import get_clock_environment, get_program_path, wait_until

OUTAGE_S = 7200
CLOCK_ERROR_S = -3600


def test_writes_use_the_earlier_clock_and_status_names_both_nodes(create_cluster):
    cluster = create_cluster()
    cluster.kill_all_nodes()
    with contextlib.ExitStack() as stack:
        for node_number, offset_s in ((1, OUTAGE_S), (2, OUTAGE_S + CLOCK_ERROR_S)):
            config_path = cluster.get_node_directory(node_number) / "node.toml"
            process = stack.enter_context(
                subprocess.Popen([get_program_path("ridgewayd"), "--config", config_path],
                                 env=get_clock_environment(offset_s)))
            stack.callback(process.kill)
        client = stack.enter_context(ridgeway.Client(cluster.config_path, timeout=60))
        error_s = client.create("/file").mtime_ns / 1e9 - (time.time() + OUTAGE_S)
        assert error_s == pytest.approx(CLOCK_ERROR_S, abs=120)

        def is_tie_reported():
            status = cluster.get_status()
            ids = [str(node["id"]) for node in status["nodes"] if node["state"] == "up"]
            return len(ids) == 2 and f"break the tie: {', '.join(ids)}" in str(status["warnings"])

        wait_until(is_tie_reported, "status names both nodes")
