"""What holds in the cases that `admin recover-shard` cannot prevent. See docs/guarantees.md."""

from disaster import remove_nodes_and_start_others
from local_cluster import run_program, wait_until

RECOVER_ALL = ["admin", "recover-shard", 0, 1, 2, 3]


def start_nodes(cluster):
    cluster.run("cluster", "start", "--directory", cluster.directory, "--timeout", 2,
                expected_status=None)


def test_lost_nodes_that_still_serve_exit_at_the_first_contact(create_cluster, monkeypatch):
    cluster = create_cluster()
    cluster.stop_nodes(1, 2)
    assert "--accept-data-loss" in cluster.run(*RECOVER_ALL, expected_status=2).stderr
    cluster.run(*RECOVER_ALL, "--accept-data-loss")
    cluster.run("create", "/recovered")
    cluster.stop_nodes(3)
    survivor_directory = cluster.get_node_directory(3)
    survivor_directory.rename(survivor_directory.with_suffix(".away"))
    monkeypatch.setenv("RIDGEWAY_CACHE_DIRECTORY", "")
    start_nodes(cluster)
    cluster.run("create", "/isolated", "--timeout", 60)
    old_pids = {number: cluster.get_node_pid(number) for number in (1, 2)}

    survivor_directory.with_suffix(".away").rename(survivor_directory)
    start_nodes(cluster)
    wait_until(lambda: all(cluster.get_node_pid(number) != pid for number, pid in old_pids.items()),
               "the exit of the lost nodes")
    assert cluster.run("ls", "/", "--timeout", 60).stdout.split() == ["recovered"]


def test_report_asks_to_repeat_a_revocation_that_only_lost_nodes_knew(create_cluster, tmp_path):
    cluster = create_cluster()
    config_path = cluster.issue_config(tmp_path, "leaked", "--write", "/")
    config_path.write_text(config_path.read_text().replace(f":{cluster.get_node_port(1)}",
                                                           f":{cluster.get_node_port(3)}"))
    revoke = ["credentials", "revoke", config_path.with_suffix(".pem"), "--timeout", 60]
    cluster.run("admin", "check")
    cluster.stop_nodes(3)
    cluster.run(*revoke)
    remove_nodes_and_start_others(cluster, [1, 2])
    warnings = cluster.run_json(*RECOVER_ALL, "--accept-data-loss")["warnings"]
    assert any("repeat each revocation of credentials" in warning for warning in warnings)
    cluster.run(*revoke)
    assert "permission_denied" in run_program("ridgeway", "--config", config_path, "--timeout", 60,
                                              "create", "/file", expected_status=1).stderr


def test_report_warns_of_an_early_replacement(create_cluster):
    cluster = create_cluster()
    cluster.run("garbage", "enable", "--delay", 3600)
    cluster.run("create", "/file", "--location", "7:1")
    cluster.run("admin", "check")
    cluster.stop_nodes(1, 2)
    assert "a survivor was replaced early" in cluster.run(*RECOVER_ALL, "--accept-data-loss").stdout
