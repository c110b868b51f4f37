"""An import whose threads could offer more than the cluster takes within the timeout."""

import json
import subprocess

import pytest

from local_cluster import get_program_path

# The end of the PID namespace stops the node.
UNSHARE = ["unshare", "--net", "--pid", "--kill-child", "--mount-proc"]
ENABLE_LOOPBACK = "ip link set lo up mtu 1500"
# About 2,100 creates a second.
LIMIT_BANDWIDTH = "tc qdisc add dev lo root tbf rate 2mbit burst 70k latency 200ms"
FILE_COUNT = 50_000


def can_limit_bandwidth():
    command = [*UNSHARE, "sh", "-ec", f"{ENABLE_LOOPBACK}; {LIMIT_BANDWIDTH}"]
    return subprocess.run(command, capture_output=True).returncode == 0


@pytest.mark.skipif(not can_limit_bandwidth(), reason="needs root and the tbf queueing discipline")
def test_import_over_a_slow_link_has_no_timeout(tmp_path):
    input_path = tmp_path / "files.jsonl"
    input_path.write_text("".join(json.dumps({"path": f"/data/{index}"}) + "\n"
                                  for index in range(FILE_COUNT)))
    script = f"""{ENABLE_LOOPBACK}
        "$0" cluster start --directory cluster --nodes 1
        {LIMIT_BANDWIDTH}
        "$0" --config cluster/client.toml import --threads 16 {input_path.name}"""
    result = subprocess.run([*UNSHARE, "sh", "-ec", script, get_program_path("ridgeway")],
                            cwd=tmp_path, text=True, stdout=subprocess.PIPE,
                            stderr=subprocess.STDOUT)
    assert result.returncode == 0, result.stdout
    assert f"{FILE_COUNT} new files" in result.stdout
