"""Commands whose seeds include a node that reaches no other node."""

from local_cluster import wait_until
from node_processes import run_nodes
from test_faulty_node import set_node_credentials


def test_status_comes_from_a_seed_that_reaches_the_controller(create_cluster, tmp_path):
    cluster = create_cluster()
    cluster.run("status", "--wait", "--timeout", 60)
    seeds = [f"127.0.0.1:{cluster.get_node_port(number)}" for number in (1, 3)]
    # Node 3 refuses the authority key of its peers, and the administrator is valid under both keys.
    rotate_ca = ["credentials", "rotate-ca", "--ca", cluster.directory / "credentials" / "ca.pem"]
    cluster.run(*rotate_ca)
    config_path = cluster.issue_config(tmp_path, "admin", "--role", "admin", "--seed", seeds[1])
    cluster.run(*rotate_ca, "--retire-previous")
    node_config_path = cluster.issue_config(tmp_path, "node", "--role", "node")
    cluster.stop_nodes(3)
    set_node_credentials(cluster, 3, node_config_path.with_suffix(".pem"))
    cut_off_config_path = tmp_path / "cut-off.toml"
    cut_off_config_path.write_text(config_path.read_text().replace(*seeds))

    def get_headline(path):
        return cluster.run("--config", path, "status", "--timeout", 60).stdout.splitlines()[0]

    with run_nodes(cluster, 3):
        wait_until(lambda: (status := cluster.get_status())["serving"]
                   and status["controller"]["leader"], "nodes 1 and 2 lead all groups")
        assert "NOT SERVING" in get_headline(cut_off_config_path)
        for _ in range(6):
            assert "NOT SERVING" not in get_headline(config_path)
