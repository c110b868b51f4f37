"""What `credentials revoke` confirms, and what must not give the access back."""

import contextlib
import http.client
import json
import signal
from urllib.parse import urlsplit

from local_cluster import run_program, wait_until
from test_faulty_node import set_node_credentials


def map_ids_to_numbers(cluster):
    return {node["id"]: number for node in cluster.get_status()["nodes"]
            for number in cluster.get_node_numbers()
            if node["address"].endswith(f":{cluster.get_node_port(number)}")}


def fetch_dashboard_status_code(url):
    parts = urlsplit(url)
    connection = http.client.HTTPConnection("127.0.0.1", parts.port, timeout=30)
    try:
        connection.request("GET", "/dashboard.json",
                           headers={"Authorization": f"Bearer {parts.fragment}"})
        return connection.getresponse().status
    finally:
        connection.close()


def block_map_writes(cluster, node_number):
    """Creates a directory at the path of the cluster map's temporary file, and returns the path."""
    node_directory = cluster.get_node_directory(node_number)
    (map_path,) = wait_until(lambda: list(node_directory.rglob("cluster-map")), "the map is stored")
    temporary_path = map_path.with_suffix(".tmp")

    def create_directory():
        with contextlib.suppress(FileExistsError):
            temporary_path.mkdir()
        return temporary_path.is_dir()

    wait_until(create_directory, f"{temporary_path} is a directory")
    return temporary_path


def test_revoke_names_silent_nodes_and_fails_if_they_are_a_majority(create_cluster, tmp_path):
    cluster = create_cluster(node_count=5)
    cluster.run("admin", "balancer", "off")
    cluster.run("status", "--wait")
    status, numbers = cluster.get_status(), map_ids_to_numbers(cluster)
    controller_ids = set(status["controller"]["replicas"])
    shard = min(status["shards"], key=lambda shard: len(controller_ids & set(shard["replicas"])))
    stopped_ids = sorted(shard["replicas"], key=controller_ids.__contains__)[:2]
    path = cluster.issue_config(tmp_path, "leaked", "--write", "/").with_suffix(".pem")
    assert cluster.run("credentials", "rotate-ticket-keys", "--retire-previous").stderr == ""

    cluster.stop_nodes(numbers[stopped_ids[0]], signal_number=signal.SIGTERM)
    assert f"nodes [{stopped_ids[0]}] have not" in cluster.run("credentials", "revoke", path).stderr
    cluster.stop_nodes(numbers[stopped_ids[1]], signal_number=signal.SIGTERM)
    error = cluster.run("credentials", "revoke", path, expected_status=1).stderr
    assert f"nodes {sorted(stopped_ids)} have not" in error and "majority of shard" in error


def test_revoked_node_counts_toward_the_unconfirmed_majority(create_cluster, tmp_path):
    cluster = create_cluster(node_count=5)
    cluster.run("admin", "balancer", "off")
    status, numbers = cluster.run_json("status", "--wait"), map_ids_to_numbers(cluster)
    controller_ids = set(status["controller"]["replicas"])
    shard = min(status["shards"], key=lambda shard: len(controller_ids & set(shard["replicas"])))
    stopped_ids = sorted(shard["replicas"], key=controller_ids.__contains__)[:2]
    path = cluster.issue_config(tmp_path, "host", "--role", "node").with_suffix(".pem")
    serial = cluster.run_json("credentials", "show", path)["serial"]
    set_node_credentials(cluster, numbers[stopped_ids[0]], path)
    cluster.stop_nodes(numbers[stopped_ids[0]], signal_number=signal.SIGTERM)
    cluster.start()
    wait_until(lambda: any(node["certificate_serial"] == serial
                           for node in cluster.get_status()["nodes"]), f"a node has {serial}")

    cluster.stop_nodes(*map(numbers.get, stopped_ids), signal_number=signal.SIGTERM)

    def revoke_node():
        """Returns None while the controller counts a stopped node as up, and so refuses."""
        result = cluster.run("credentials", "revoke", path, "--timeout", 60, expected_status=1)
        return None if "would " in result.stderr else result.stderr

    error = wait_until(revoke_node, "the controller accepts the revocation")
    assert f"nodes {sorted(stopped_ids)} have not" in error and "majority of shard" in error


def test_node_confirms_only_a_stored_revocation(create_cluster, tmp_path):
    cluster = create_cluster(node_count=1)
    path = cluster.issue_config(tmp_path, "leaked", "--write", "/").with_suffix(".pem")
    temporary_path = block_map_writes(cluster, 1)
    error = cluster.run("credentials", "revoke", path, expected_status=1).stderr
    assert "nodes [1] have not" in error
    temporary_path.rmdir()
    assert cluster.run("credentials", "revoke", path).stderr == ""


def test_administrator_can_revoke_its_own_credentials(cluster, tmp_path):
    config_path = cluster.issue_config(tmp_path, "leaving", "--role", "admin")
    assert run_program("ridgeway", "--config", config_path, "credentials", "revoke",
                       config_path.with_suffix(".pem")).stderr == ""


def test_revocation_of_own_credentials_fails_until_it_is_stored(create_cluster, tmp_path):
    cluster = create_cluster(node_count=1)
    config_path = cluster.issue_config(tmp_path, "leaving", "--role", "admin")
    block_map_writes(cluster, 1)
    result = cluster.run("--config", config_path, "credentials", "revoke",
                         config_path.with_suffix(".pem"), "--timeout", 60, expected_status=1)
    assert "nodes [1] have not" in result.stderr
    cluster.run("--config", config_path, "ls", "/", expected_status=1)


def test_dashboard_url_ends_with_the_credentials_that_fetched_it(cluster, tmp_path):
    config_path = cluster.issue_config(tmp_path, "former", "--role", "admin")
    status = json.loads(run_program("ridgeway", "--config", config_path, "status", "--json").stdout)
    revoked_url = status["nodes"][0]["dashboard_url"]
    valid_url = cluster.get_status()["nodes"][0]["dashboard_url"]
    assert fetch_dashboard_status_code(revoked_url) != 403
    cluster.run("credentials", "revoke", config_path.with_suffix(".pem"))
    assert fetch_dashboard_status_code(revoked_url) == 403
    assert fetch_dashboard_status_code(valid_url) != 403


def test_mistyped_serial_is_refused(cluster, tmp_path):
    path = cluster.issue_config(tmp_path, "leaked", "--write", "/").with_suffix(".pem")
    serial = cluster.run_json("credentials", "show", path)["serial"]
    mistakes = {str(int(float(serial)))}
    for index, digit in enumerate(serial):
        start, end = serial[:index], serial[index + 1:]
        mistakes |= {start + str((int(digit) + 1) % 10) + end, start + end,
                     start + end[:1] + digit + end[1:]}
    for mistake in mistakes - {serial}:
        assert cluster.run("credentials", "revoke", "--serial", mistake,
                           expected_status=None).returncode != 0, mistake
    assert cluster.run("credentials", "revoke", "--serial", serial).stderr == ""
    unchecked = ["credentials", "revoke", "--serial", 2**62 + 1]
    assert "credentials revoke FILE" in cluster.run(*unchecked, expected_status=1).stderr
    assert "cannot confirm" in cluster.run(*unchecked, "--unchecked").stderr


def test_serial_of_an_earlier_release_retires_the_ticket_keys(create_cluster):
    cluster = create_cluster(node_count=1)
    cluster.run("credentials", "revoke", "--serial", 2**62 + 1, "--unchecked")
    wait_until(lambda: "credentials were revoked" in cluster.run("admin", "events").stdout,
               "a ticket_key_added event", timeout_s=30)


def test_backup_without_the_controller_warns_about_revocations(create_cluster, tmp_path):
    cluster = create_cluster(node_count=5)
    cluster.run("status", "--wait")
    assert "revocation" not in cluster.run("backup", tmp_path / "complete").stderr
    numbers = map_ids_to_numbers(cluster)
    cluster.stop_nodes(*map(numbers.get, cluster.get_status()["controller"]["replicas"][:2]))
    backup_path = tmp_path / "unconfirmed"
    assert "revocation" in cluster.run("backup", backup_path, "--skip-unavailable").stderr
    assert "revocation" in create_cluster(node_count=1).run("restore", backup_path).stderr


def test_removed_node_executes_no_command_of_a_revoked_administrator(create_cluster, tmp_path):
    cluster = create_cluster(node_count=4)
    node_id = next(node_id for node_id, number in map_ids_to_numbers(cluster).items()
                   if number == 4)
    cluster.run("admin", "drain", node_id)
    cluster.run("admin", "remove", node_id)
    for index in range(8):
        config_path = cluster.issue_config(tmp_path, f"operator-{index}", "--role", "admin")
        config_path.write_text(config_path.read_text().replace(
            f":{cluster.base_port}", f":{cluster.get_node_port(4)}"))
        cluster.run("--config", config_path, "admin", "balancer", "on")
        cluster.run("credentials", "revoke", config_path.with_suffix(".pem"))
        result = cluster.run("--config", config_path, "admin", "balancer", "off", expected_status=1)
        assert "revoked" in result.stderr
        assert cluster.get_status()["balancer_enabled"]
