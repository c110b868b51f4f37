"""A client learns of a node's revocation only from another node."""

import socket

import pytest

from expected_failure import convert_setup_assertions
from local_cluster import wait_until
from node_processes import run_nodes
from test_faulty_node import set_node_credentials


def is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a new client does not confirm its first handshake with another node")
def test_new_client_refuses_a_revoked_node_that_is_its_first_contact(create_cluster, tmp_path,
                                                                     monkeypatch):
    with convert_setup_assertions():
        cluster = create_cluster()
        path = cluster.issue_config(tmp_path, "host", "--role", "node").with_suffix(".pem")
        cluster.run("status", "--wait", "--timeout", 60)
        set_node_credentials(cluster, 3, path)
        cluster.stop_nodes(3)
        cluster.start()
        cluster.run("status", "--wait", "--timeout", 60)
        cluster.stop_nodes(3)
        cluster.run("credentials", "revoke", path, "--timeout", 60)
        cluster.stop_nodes(1, 2)
    monkeypatch.setenv("RIDGEWAY_CACHE_DIRECTORY", "")

    with run_nodes(cluster, 3) as (process,):
        with convert_setup_assertions():
            wait_until(lambda: is_listening(cluster.get_node_port(3)), "node 3 listens")
        result = cluster.run("route", "/", "--timeout", 60, expected_status=None)
        with convert_setup_assertions():
            assert process.poll() is None, "node 3 has exited"
    assert result.returncode != 0, f"the client accepted the route {result.stdout}"
