"""Bad frames and configurations get an error, and never end a node."""

import contextlib
import random
import socket
import ssl

import pytest

from local_cluster import run_program


def generate_payloads(count):
    generator = random.Random(1)
    for index in range(count):
        # Small leading bytes pass the format version check more often than random ones.
        prefix = bytes(generator.randrange(4) for _ in range(index % 9))
        yield prefix + generator.randbytes(generator.choice([0, 1, 16, 100, 1400, 9000]))


def test_malformed_datagrams_get_no_reply(cluster, directory):
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
        for payload in generate_payloads(2000):
            sender.sendto(payload, ("127.0.0.1", cluster.get_node_port(1)))
        cluster.run("create", f"{directory}/file")
        sender.settimeout(0.5)
        with pytest.raises(TimeoutError):
            sender.recv(1)
    assert cluster.get_node_pid(1)


@pytest.mark.parametrize("credentials_name", [None, "admin.pem"])
def test_malformed_streams_leave_the_node_serving(cluster, directory, credentials_name):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE  # The test's own node; only its robustness is under test.
    if credentials_name:
        context.load_cert_chain(cluster.directory / "credentials" / credentials_name)
    for payload in generate_payloads(100):
        connection = socket.create_connection(("127.0.0.1", cluster.get_node_port(1)), timeout=30)
        if credentials_name:
            connection = context.wrap_socket(connection)
        with connection, contextlib.suppress(ConnectionError, ssl.SSLError):
            connection.sendall(payload)
    cluster.run("create", f"{directory}/file")
    assert cluster.get_node_pid(1)


@pytest.mark.parametrize("config_text, cause", [
    ("", "seeds"),
    ("seeds = [", "line 1"),
    ("seeds = 5", "seeds"),
    ('seeds = ["127.0.0.1"]\ncredentials = "{credentials}"', "127.0.0.1"),
    ('seeds = ["{seed}"]\ntimeout = 1', "timeout"),
    ('seeds = ["{seed}"]\ntimeout_s = -1', "timeout_s"),
    ('seeds = ["{seed}"]\ncredentials = "missing.pem"', "missing.pem"),
    ('seeds = ["{seed}"]\ncredentials = "client.toml"', "client.toml"),
])
def test_bad_client_configuration_names_the_cause(cluster, tmp_path, config_text, cause):
    config_path = tmp_path / "client.toml"
    config_path.write_text(config_text.format(
        seed=f"127.0.0.1:{cluster.base_port}",
        credentials=cluster.directory / "credentials" / "admin.pem"))
    assert cause in run_program("ridgeway", "--config", config_path, "ls", expected_status=1).stderr
