"""Clients keep working when one node has a wrong clock, or expired or revoked credentials."""

import contextlib
import pathlib
import re
import signal
import socket
import subprocess
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import pytest
import ridgeway

from http_pages import fetch_page
from local_cluster import get_clock_environment, get_program_path, run_program, wait_until

DAY_S = 86400
YEAR_S = 365 * DAY_S


def issue_credentials(cluster, name, *arguments, lifetime_s=DAY_S):
    """Returns the path of the credentials. Their client configuration has the suffix .toml."""
    path = cluster.directory / f"{name}.pem"
    seeds = [f"--seed=127.0.0.1:{cluster.get_node_port(number)}"
             for number in cluster.get_node_numbers()]
    run_program("ridgeway", "credentials", "issue", "--ca",
                cluster.directory / "credentials" / "ca.pem", "--name", name, "--output", path,
                "--client-config", path.with_suffix(".toml"), "--days", 1, *seeds, *arguments,
                environment=get_clock_environment(lifetime_s - DAY_S))
    return path


def set_node_credentials(cluster, node_number, credentials_path):
    config_path = cluster.get_node_directory(node_number) / "node.toml"
    config_path.write_text(re.sub("credentials_file = .*",
                                  f'credentials_file = "{credentials_path}"',
                                  config_path.read_text()))


@contextlib.contextmanager
def restart_node(cluster, node_number, environment=None):
    """Yields the node's new process, once the cluster has settled."""
    cluster.stop_nodes(node_number, signal_number=signal.SIGTERM)
    config_path = cluster.get_node_directory(node_number) / "node.toml"
    with subprocess.Popen([get_program_path("ridgewayd"), "--config", config_path],
                          env=environment) as process:
        try:
            cluster.run("status", "--wait", "--timeout", 60)
            yield process
        finally:
            process.kill()


@pytest.fixture
def sharded_cluster(create_cluster):
    """Three nodes, with the directory /N on each shard N."""
    cluster = create_cluster()
    cluster.run("admin", "balancer", "off")
    for shard in (1, 2, 3):
        cluster.run("mkdir", f"/{shard}")
        cluster.run("admin", "migrate", f"/{shard}", "--to", shard)
    return cluster


def open_clients(config_path, pair_count):
    """Returns `pair_count` clients that use datagrams, and as many that use TCP."""
    tcp_config_path = config_path.with_suffix(".tcp.toml")
    tcp_config_path.write_text(config_path.read_text() + "\nforce_tcp = true\n")
    return [ridgeway.Client(path, timeout=30)
            for path in (config_path, tcp_config_path) * pair_count]


def use_every_shard(clients):
    for client in clients:
        for shard in (1, 2, 3):
            entry = client.create(f"/{shard}/file")
            assert client.lookup(f"/{shard}/file").id == entry.id
            client.delete(f"/{shard}/file")


def find_node(cluster, node_number):
    return next(node for node in cluster.get_status()["nodes"]
                if node["address"].endswith(f":{cluster.get_node_port(node_number)}"))


def read_metric(node, name):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(node["metrics_url"]) as response:
        return float(re.search(rf"^{name} (.+)$", response.read().decode(), re.MULTILINE)[1])


def wait_for_warning(cluster, pattern):
    wait_until(lambda: any(re.search(pattern, text) for text in cluster.get_status()["warnings"]),
               f"a warning matches {pattern}")


@pytest.mark.parametrize("offset_s", [-3 * YEAR_S, 3 * YEAR_S, 20 * YEAR_S])
def test_node_with_a_wrong_clock(sharded_cluster, offset_s):
    """The last offset is past the expiry of every certificate."""
    cluster = sharded_cluster
    config_path = issue_credentials(cluster, "job", "--write", "/").with_suffix(".toml")
    running_clients = open_clients(config_path, 2)
    use_every_shard(running_clients)
    with restart_node(cluster, 2, get_clock_environment(offset_s)):
        use_every_shard(running_clients + open_clients(config_path, 8))
        wait_for_warning(cluster, f"clock.*: {find_node(cluster, 2)['id']}$")
        node = find_node(cluster, 2)
        assert node["clock_skew_ms"] / 1000 == pytest.approx(offset_s, abs=5)
        assert read_metric(node, "ridgeway_clock_skew_seconds") == pytest.approx(offset_s, abs=5)

        # The wrong clock neither shortens nor extends access, with this node as the only seed.
        for lifetime_s, expected_status in ((3600, 0), (-3600, 1)):
            path = issue_credentials(cluster, f"reader{lifetime_s}", "--read", "/",
                                     lifetime_s=lifetime_s)
            config_path.write_text(f'seeds = ["{node["address"]}"]\ncredentials = "{path}"\n')
            cluster.run("--config", config_path, "route", "/", expected_status=expected_status)


@pytest.mark.parametrize("offset_s", [-40 * YEAR_S, -2 * DAY_S, 2 * DAY_S, 40 * YEAR_S])
def test_client_with_a_wrong_clock(cluster, directory, offset_s):
    run_program("ridgeway", "--config", cluster.config_path, "create", f"{directory}/file",
                environment=get_clock_environment(offset_s))


def test_node_whose_certificate_expires(sharded_cluster):
    cluster = sharded_cluster
    running_clients = open_clients(cluster.config_path, 2)
    node_id = find_node(cluster, 2)["id"]
    set_node_credentials(cluster, 2,
                         issue_credentials(cluster, "host", "--role", "node", lifetime_s=15))
    with restart_node(cluster, 2):
        use_every_shard(running_clients)
        wait_for_warning(cluster, f"certificates have expired: {node_id}$")
        status_code, body = fetch_page(cluster, "/health", node_number=2)
        assert status_code == 503 and "certificate has expired" in body
        use_every_shard(running_clients + open_clients(cluster.config_path, 8))


def test_expired_and_silent_seeds_do_not_hide_a_healthy_one(create_cluster, monkeypatch):
    monkeypatch.setenv("RIDGEWAY_CACHE_DIRECTORY", "")
    cluster = create_cluster()
    set_node_credentials(cluster, 2,
                         issue_credentials(cluster, "host", "--role", "node", lifetime_s=15))
    issue_credentials(cluster, "expired", "--read", "/", lifetime_s=-3600)
    with restart_node(cluster, 2), socket.create_server(("127.0.0.1", 0), backlog=4096) as silent:

        def look_up_with_new_clients(credentials_name, node_numbers):
            ports = [*map(cluster.get_node_port, node_numbers), silent.getsockname()[1]]
            config_path = cluster.directory / "seeds.toml"
            config_path.write_text(f'credentials = "{credentials_name}.pem"\n'
                                   f"seeds = {[f'127.0.0.1:{port}' for port in ports]}\n")
            with ThreadPoolExecutor(10) as pool:
                futures = [pool.submit(lambda: ridgeway.Client(config_path, 20).lookup("/"))
                           for _ in range(200)]
            return {type(future.exception()) for future in futures if future.exception()}

        wait_for_warning(cluster, "certificates have expired")
        assert look_up_with_new_clients("credentials/admin", [2, 1]) == set()
        error_type, = look_up_with_new_clients("expired", [3, 1])
        assert issubclass(error_type, PermissionError)


def test_majority_of_expired_seeds_does_not_hide_a_healthy_one(create_cluster, monkeypatch):
    monkeypatch.setenv("RIDGEWAY_CACHE_DIRECTORY", "")
    cluster = create_cluster(node_count=5)
    cluster.stop()
    credentials_path = issue_credentials(cluster, "host", "--role", "node", lifetime_s=15)
    for number in (4, 5):
        set_node_credentials(cluster, number, credentials_path)
    cluster.start()

    config_path = cluster.directory / "seeds.toml"
    seeds = [f"127.0.0.1:{cluster.get_node_port(number)}" for number in (4, 5, 1)]
    config_path.write_text(f'credentials = "credentials/admin.pem"\nseeds = {seeds}\n')
    wait_for_warning(cluster, "certificates have expired")
    for _ in range(30):
        cluster.run("--config", config_path, "status")

    cluster.stop_nodes(1, 2, 3)
    result = cluster.run("--config", config_path, "status", "--timeout", 2, expected_status=1)
    assert "has expired" in result.stderr


def test_leader_confirms_every_read_despite_the_obsolete_lease_key(create_cluster):
    cluster = create_cluster()
    cluster.stop()
    for config_path in cluster.directory.glob("node-*/node.toml"):
        config_path.write_text("leader_leases = true\n" + config_path.read_text())
    cluster.start()
    cluster.run("create", "/file")
    nodes = cluster.run_json("status", "--wait")["nodes"]
    lookup_count = 50

    def count_rounds():
        return sum(read_metric(node, 'ridgeway_raft_read_rounds_total{shard="1"}')
                   for node in nodes)

    def has_round_for_each_lookup():
        with ridgeway.Client(cluster.config_path) as client:
            initial_round_count = count_rounds()
            for _ in range(lookup_count):
                client.lookup("/file")
            return count_rounds() - initial_round_count >= lookup_count

    # After a slow reply a client reads from a follower, which needs no round. So this retries with
    # new clients. Under a lease, no attempt has a round for each lookup.
    wait_until(has_round_for_each_lookup, f"{lookup_count} lookups take {lookup_count} rounds")


def test_node_starts_no_thread_after_its_start(create_cluster):
    """A limit on threads can then end no running node."""
    cluster = create_cluster(node_count=1)
    task_directory = pathlib.Path(f"/proc/{cluster.get_node_pid(1)}/task")

    def list_threads():
        threads = set()
        for path in task_directory.iterdir():
            with contextlib.suppress(OSError):  # The kernel's io_uring workers come and go.
                if not (path / "comm").read_text().startswith("iou-"):
                    threads.add(path.name)
        return threads

    initial_threads = list_threads()
    cluster.run("create", "/file")
    cluster.run_json("top")
    cluster.run("admin", "check")
    wait_until(lambda: list_threads() <= initial_threads, "no new thread", timeout_s=5)


def test_status_warns_before_certificates_expire(create_cluster):
    cluster = create_cluster(node_count=1)
    assert not any("expire" in text for text in cluster.get_status()["warnings"])
    set_node_credentials(cluster, 1, issue_credentials(cluster, "host", "--role", "node"))
    admin_config = issue_credentials(cluster, "operator", "--role", "admin").with_suffix(".toml")
    with restart_node(cluster, 1):
        text = cluster.run("--config", admin_config, "status").stdout
        assert "warning: nodes whose certificates expire within 30 days: 1" in text
        assert "warning: the credentials of this client expire at" in text
        node = find_node(cluster, 1)
        assert (read_metric(node, "ridgeway_certificate_expiry_timestamp_seconds")
                == node["certificate_expires_at_s"])


@pytest.mark.parametrize("is_paused", [False, True])
def test_revoked_leader_of_the_controller(sharded_cluster, is_paused):
    """A paused node misses the map with its revocation, and learns of it from a peer."""
    cluster = sharded_cluster
    with contextlib.ExitStack() as stack:
        processes, serials = {}, {}
        for number in cluster.get_node_numbers():
            path = issue_credentials(cluster, f"host{number}", "--role", "node")
            set_node_credentials(cluster, number, path)
            node_id = find_node(cluster, number)["id"]
            processes[node_id] = stack.enter_context(restart_node(cluster, number))
            serials[node_id] = cluster.run_json("credentials", "show", path)["serial"]
        running_clients = open_clients(cluster.config_path, 2)
        use_every_shard(running_clients)

        leader = cluster.get_status()["controller"]["leader"]
        if is_paused:
            processes[leader].send_signal(signal.SIGSTOP)
        cluster.run("credentials", "revoke", "--serial", serials[leader], "--timeout", 60)
        processes[leader].send_signal(signal.SIGCONT)
        use_every_shard(running_clients + open_clients(cluster.config_path, 8))
        assert processes[leader].wait(60) == 2
        events = cluster.run_json("admin", "events", "--kind", "ticket_key_added")
        assert sum("revoked" in event["reason"] for event in events) == 1


def test_revoking_the_credentials_of_most_nodes_is_refused(cluster):
    result = cluster.run("credentials", "revoke", cluster.directory / "credentials" / "node.pem",
                         expected_status=1)
    assert "would stop 3 nodes" in result.stderr


def test_revoked_writer_is_denied_while_a_seed_is_down(create_cluster):
    cluster = create_cluster()
    path = issue_credentials(cluster, "job", "--write", "/")
    running_clients = open_clients(path.with_suffix(".toml"), 1)
    for client in running_clients:
        client.mkdir("/job", exist_ok=True)
    cluster.stop_nodes(3)
    cluster.run("credentials", "revoke", path)

    def is_denied(client):
        try:
            client.mkdir("/job", exist_ok=True)
        except (PermissionError, ridgeway.OutcomeUnknownError) as error:
            assert "revoked" in str(error)
            return isinstance(error, PermissionError)
        return False

    for client in running_clients:
        wait_until(lambda: is_denied(client), "the write is denied")
    assert all(map(is_denied, open_clients(path.with_suffix(".toml"), 4)))


def test_unusable_credentials_are_a_permanent_failure(create_cluster):
    cluster = create_cluster(node_count=1)
    cluster.stop()
    public_path = issue_credentials(cluster, "public", "--role", "node")
    public_path.chmod(0o604)
    for path, cause in [
            (public_path, "chmod"),
            (cluster.directory / "absent.pem", "absent.pem"),
            (issue_credentials(cluster, "job", "--read", "/"), "node role"),
            (issue_credentials(cluster, "old", "--role", "node", lifetime_s=-60), "expired at")]:
        set_node_credentials(cluster, 1, path)
        result = run_program("ridgewayd", "--config", cluster.get_node_directory(1) / "node.toml",
                             expected_status=2, timeout_s=30)
        assert "credentials_file" in result.stderr and cause in result.stderr
