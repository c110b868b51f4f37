"""The nodes of one machine count as one clock, whatever their failure domains are."""

import re
import subprocess
import time

import pytest
import ridgeway

from local_cluster import get_clock_environment, get_program_path

DAY_S = 86400


@pytest.fixture
def restart_node(create_cluster):
    processes = {}

    def restart(cluster, node_number, ip_address, domain, clock_offset_s=0):
        if process := processes.pop(node_number, None):
            process.kill()
            process.wait()
        cluster.stop_nodes(node_number)
        path = cluster.get_node_directory(node_number) / "node.toml"
        settings = re.sub(r"(?m)^(listen_address|failure_domain) = .*\n", "", path.read_text())
        path.write_text(f'listen_address = "{ip_address}:{cluster.get_node_port(node_number)}"\n'
                        f'failure_domain = "{domain}"\n{settings}')
        processes[node_number] = subprocess.Popen(
            [get_program_path("ridgewayd"), "--config", path],
            env=get_clock_environment(clock_offset_s))

    yield restart
    for process in processes.values():
        process.kill()
        process.wait()


# All nodes have one boot id, so only their IP addresses identify the two hosts.
def test_host_in_two_domains_does_not_outvote_another(create_cluster, restart_node):
    cluster = create_cluster()
    for node_number in (2, 3):
        restart_node(cluster, node_number, "127.0.0.2", "second")
    cluster.run("status", "--wait", "--timeout", 60)
    cluster.run("garbage", "enable", "--delay", DAY_S)
    with ridgeway.Client(cluster.config_path, timeout=60) as client:
        client.create("/file", locations=[(1, 1)])
        client.delete("/file")
        time.sleep(2)  # The shard dates the removal.
        for node_number, domain in ((2, "second"), (3, "renamed")):
            restart_node(cluster, node_number, "127.0.0.2", domain, 2 * DAY_S)
        cluster.run("status", "--wait", "--timeout", 60)
        time.sleep(3)  # Each node reads the other clocks.
        assert client.read_garbage().locations == []
