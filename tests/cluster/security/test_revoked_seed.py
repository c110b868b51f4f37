"""A client learns of a node's revocation only from another node."""

import socket

from local_cluster import wait_until
from node_processes import run_nodes
from test_faulty_node import set_node_credentials


def is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def test_revoked_node_that_is_a_clients_only_contact_serves_no_entry(create_cluster, tmp_path,
                                                                     monkeypatch):
    cluster = create_cluster()
    path = cluster.issue_config(tmp_path, "host", "--role", "node").with_suffix(".pem")
    cluster.run("mkdir", "/old")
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
        wait_until(lambda: is_listening(cluster.get_node_port(3)), "node 3 listens")
        for command in (("lookup", "/old"), ("mkdir", "/new")):
            result = cluster.run(*command, "--timeout", 2, expected_status=None)
            assert result.returncode != 0 and "unavailable" in result.stderr
        assert process.poll() is None
        with run_nodes(cluster, 1, 2):
            assert process.wait(60) != 0
            cluster.run("lookup", "/old", "--timeout", 60)
            assert "not_found" in cluster.run("lookup", "/new", expected_status=None).stderr
