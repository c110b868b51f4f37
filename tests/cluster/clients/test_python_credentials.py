"""The Python client with restricted and with wrong credentials."""

import pytest

import ridgeway


def issue_config(issuer, target, output_directory, *grants):
    """Returns a client.toml for the cluster `target`, with a credential of the cluster `issuer`."""
    config_path = output_directory / "client.toml"
    issuer.run("credentials", "issue", "--ca", issuer.directory / "credentials" / "ca.pem",
               "--name", "trainer", "--output", output_directory / "trainer.pem", *grants,
               "--client-config", config_path, "--seed", f"127.0.0.1:{target.get_node_port(1)}")
    return config_path


def test_restricted_client_is_routed_inside_its_grant(cluster, directory, tmp_path):
    ridgeway.Client(cluster.config_path).mkdir(f"{directory}/team/big", parents=True)
    cluster.run("admin", "split", f"{directory}/team/big", "--fragments", 3)
    client = ridgeway.Client(
        issue_config(cluster, cluster, tmp_path, "--write", f"{directory}/team"))

    paths = [f"{directory}/team/big/{index}" for index in range(500)]
    assert client.create_many(paths) == client.lookup_many(paths)
    assert client.get_statistics().route_query_count < 50
    with pytest.raises(PermissionError):
        client.lookup(directory)
    with pytest.raises(PermissionError):
        client.rename(paths[0], f"{directory}/outside")


def test_credential_of_another_cluster_is_reported(cluster, create_cluster, tmp_path):
    config_path = issue_config(create_cluster(node_count=1), cluster, tmp_path, "--read", "/")
    client = ridgeway.Client(config_path, timeout=60)
    for _ in range(2):
        with pytest.raises(PermissionError, match="credential"):
            client.create("/f")
