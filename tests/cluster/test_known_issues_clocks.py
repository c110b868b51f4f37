"""Known issues of the cluster's time."""

import contextlib
import subprocess
import time

import pytest
import ridgeway

from expected_failure import convert_setup_assertions
from local_cluster import get_clock_environment, get_program_path

OUTAGE_S = 7200
CLOCK_ERROR_S = -3600


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="two restarted domains cannot tell which of their clocks is wrong")
def test_mtime_is_right_when_two_restarted_domains_disagree(create_cluster):
    with convert_setup_assertions():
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
        with convert_setup_assertions():
            assert error_s in (pytest.approx(0, abs=120), pytest.approx(CLOCK_ERROR_S, abs=120))
        assert error_s == pytest.approx(0, abs=120)
