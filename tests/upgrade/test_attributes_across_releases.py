"""Attributes, links, listings and seals with nodes and clients of the previous release."""

import os
import subprocess
import sys

import pytest

from expected_failure import convert_setup_assertions
from local_cluster import wait_until
from mixed_cluster import CURRENT, PREVIOUS, run_previous_cluster

# One client lives through the upgrade. It runs each line of its input, and prints the result.
CLIENT_PROGRAM = """
import sys, ridgeway
client = ridgeway.Client(sys.argv[1], timeout=60)
for line in sys.stdin:
    try:
        print(eval(line), flush=True)
    except OSError as error:
        print(type(error).__name__, error, flush=True)
"""


def start_client(cluster, release):
    environment = os.environ | {"PYTHONPATH": str(release.build_directory / "python")}
    return subprocess.Popen([sys.executable, "-c", CLIENT_PROGRAM, cluster.config_path], text=True,
                            stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=environment)


def evaluate(client, expression):
    print(expression, file=client.stdin, flush=True)
    return client.stdout.readline().strip()


def assert_only_listings_work(client):
    for expression in ("client.create('/v1/new', mode=0o600)", "client.create_symlink('/l', 'v1')",
                       "client.update('/v1', mtime_ns=1)", "client.seal_tree('/v1')",
                       "client.create('/v1/a1', replace=True, if_version=1)"):
        assert "needs feature version 6" in evaluate(client, expression)
    assert evaluate(client, "[e.name for e in client.list('/v1', prefix='a', sort=True)]") == str(
        ["a1", "a2"])
    assert evaluate(client, "[e.name for e in client.list_page('/v1', prefix='b')[0]]") == "['b']"


def test_new_features_start_with_the_version_and_spare_old_clients(tmp_path):
    with (run_previous_cluster(tmp_path / "cluster") as cluster,
          start_client(cluster, PREVIOUS) as old_client,
          start_client(cluster, CURRENT) as new_client):
        cluster.run("mkdir", "/v1")
        evaluate(new_client, "client.create_many(['/v1/a1', '/v1/a2', '/v1/b'])")
        cluster.run("admin", "upgrade", "hold")
        assert_only_listings_work(new_client)
        cluster.restart_nodes(cluster.get_node_numbers(), CURRENT)
        assert_only_listings_work(new_client)
        cluster.run("backup", tmp_path / "plain")
        cluster.run("admin", "upgrade", "resume")
        cluster.wait_for_newest_feature_version()

        wait_until(lambda: "Entry" in evaluate(new_client, "client.create_symlink('/v1/l', 'b')"),
                   "the raise in the map of the client's node")
        evaluate(new_client, "client.update('/v1/a1', mode=0o600, user_attributes={'a': b'1'})")
        evaluate(new_client, "client.update('/v1/a2', layout=('stripes', 4))")
        assert evaluate(old_client, "client.update('/v1/a1', size=3).size") == "3"
        assert evaluate(old_client, "client.lookup_many(['/v1/a1'])[0].size") == "3"
        assert evaluate(new_client, "client.lookup('/v1/a1').mode") == str(0o600)
        assert evaluate(old_client, "[entry.type for entry in client.list('/v1')]") == str(
            ["file"] * 4)
        for path in ("/v1/l", "/v1/a2"):
            assert "upgrade the client" in evaluate(old_client, f"client.lookup('{path}')")
        evaluate(new_client, "client.seal_tree('/v1')")
        assert evaluate(old_client, "client.delete('/v1/b')").startswith("PermissionError")

        cluster.run("backup", tmp_path / "full")
        for arguments, expected_error in [
                (["backup", tmp_path / "lossy"], "upgrade the command"),
                (["restore", "--verify-only", tmp_path / "full"], "version_mismatch"),
                (["restore", "--verify-only", tmp_path / "plain"], "")]:
            assert expected_error in cluster.run(
                *arguments, program=PREVIOUS.get_program_path("ridgeway"),
                expected_status=1 if expected_error else 0).stderr
        cluster.assert_equal_replicas()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="0.2.0 lists a link as a file")
def test_previous_export_fails_or_keeps_a_link(tmp_path):
    with convert_setup_assertions(), run_previous_cluster(tmp_path / "cluster") as cluster:
        cluster.restart_nodes(cluster.get_node_numbers(), CURRENT)
        cluster.wait_for_newest_feature_version()
        wait_until(lambda: cluster.run("import", "-", stdin=b"path,link_target\n/link,target\n",
                                       expected_status=None).returncode == 0, "the new link")
        result = cluster.run("export", "/", program=PREVIOUS.get_program_path("ridgeway"),
                             expected_status=None)
    assert result.returncode != 0 or "link_target" in result.stdout
