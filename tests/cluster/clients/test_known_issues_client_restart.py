"""Each new client needs a TLS handshake, which takes a node about a millisecond."""

import json
import os

import pytest

from expected_failure import convert_setup_assertions


# The handshakes of 25,000 clients take three cores the default timeout of 10 s. This case has a
# seventh of that CPU time for each client, so that it also fails on a faster host.
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="handshakes outlast the timeout")
def test_first_calls_succeed_after_many_clients_restart(create_cluster):
    with convert_setup_assertions():
        cluster = create_cluster(node_count=1)
        core = max(os.sched_getaffinity(0))
        for thread_id in os.listdir(f"/proc/{cluster.get_node_pid(1)}/task"):
            os.sched_setaffinity(int(thread_id), [core])
        result = cluster.run(
            "run", "blip", "--variant", "restart", "--entries", 1000, "--clients", 6000,
            "--rate", 500, "--duration", 6, "--timeout", 1, "--processes", 2, "--json",
            program="ridgeway-bench", expected_status=None)
        if not result.stdout:
            pytest.skip(f"this host cannot set up 6,000 clients: {result.stderr[-200:]}")
        report = json.loads(result.stdout)
        assert report["wrong_answers"] == 0

    assert report["failed_requests"] == 0
