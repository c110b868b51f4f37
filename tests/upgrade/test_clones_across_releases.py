"""Shared files with nodes and clients of the previous release."""

import pytest

from expected_failure import convert_setup_assertions
from local_cluster import run_program, wait_until
from mixed_cluster import CURRENT, PREVIOUS, run_previous_cluster
from test_attributes_across_releases import evaluate, start_client


def test_old_clients_cannot_free_shared_data(tmp_path):
    with (run_previous_cluster(tmp_path / "cluster") as cluster,
          start_client(cluster, PREVIOUS) as old_client,
          start_client(cluster, CURRENT) as new_client):
        cluster.run("garbage", "enable", "--delay", 3600)
        cluster.run("import", "-", stdin=b"path,locations\n/v1/a,7:1\n/v1/b,7:2\n")
        cluster.run("backup", tmp_path / "backup")
        assert "needs feature version 6" in evaluate(new_client, "client.clone_tree('/v1', '/v2')")
        assert cluster.run_json("garbage", "sweep")["candidate_count"] == 0
        cluster.restart_nodes(cluster.get_node_numbers(), CURRENT)
        cluster.wait_for_newest_feature_version()
        wait_until(lambda: evaluate(new_client, "client.seal_tree('/v1')").isdigit(),
                   "the raise in the map of the client's node")
        assert "file_count=2" in evaluate(new_client, "client.clone_tree('/v1', '/v2')")

        for expression in ("client.delete('/v2/a')", "client.create('/v2/a', replace=True)",
                           "client.update('/v2/a', locations=[])",
                           "client.rename('/v2/b', '/v2/a', replace=True)"):
            result = evaluate(old_client, expression)
            assert result.startswith("PermissionError") and "upgrade the client" in result
        assert evaluate(old_client, "client.rename('/v2/b', '/v2/c')") == "None"
        assert evaluate(old_client, "client.lookup('/v2/c').locations[0].object") == "2"
        assert evaluate(old_client, "client.remove_tree('/v2', permanent=True)") == "None"
        assert cluster.run_json("garbage", "sweep") == {"candidate_count": 2, "queued_count": 0}

        # It would create the files outside a suspension, where a sweep could miss them.
        evaluate(new_client, "client.unseal_tree('/v1'), client.delete_many(['/v1/a', '/v1/b'])")
        result = cluster.run("restore", "--merge", tmp_path / "backup", expected_status=1,
                             program=PREVIOUS.get_program_path("ridgeway"))
        assert "upgrade the command" in result.stderr
        assert cluster.run_json("garbage", "status")["suspensions"] == []
        cluster.run("restore", "--merge", tmp_path / "backup")
        assert cluster.run_json("garbage", "sweep") == {"candidate_count": 2, "queued_count": 0}
        cluster.assert_equal_replicas()


def test_old_rename_from_another_shard_returns_no_shared_location(tmp_path):
    with (run_previous_cluster(tmp_path / "cluster") as cluster,
          start_client(cluster, PREVIOUS) as old_client):
        cluster.restart_nodes(cluster.get_node_numbers(), CURRENT)
        cluster.wait_for_newest_feature_version()
        cluster.run("admin", "balancer", "off")
        cluster.run("garbage", "enable")
        for shard in (1, 2):
            cluster.run("mkdir", f"/{shard}")
            cluster.run("admin", "migrate", f"/{shard}", "--to", shard)
        cluster.run("create", "/1/new")
        cluster.run("create", "/2/shared", "--shared", "--location", "7:1")
        rename = "client.rename('/1/new', '/2/shared', replace=True)"
        assert evaluate(old_client, f"len({rename}.locations)") == "0"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="0.2.0 ignores is_shared")
def test_previous_import_fails_or_keeps_the_mark(tmp_path):
    line = b'{"path": "/file", "locations": [[7, 1]], "is_shared": true}\n'
    with convert_setup_assertions(), run_previous_cluster(tmp_path / "cluster") as cluster:
        cluster.restart_nodes(cluster.get_node_numbers(), CURRENT)
        cluster.wait_for_newest_feature_version()
        result = cluster.run("import", "-", stdin=line, expected_status=None,
                             program=PREVIOUS.get_program_path("ridgeway"))
        export = cluster.run("export", "/").stdout
    assert result.returncode != 0 or "is_shared" in export


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="0.2.0 shows a writer no queue")
def test_writer_imports_no_queued_location_through_a_previous_node(tmp_path):
    with convert_setup_assertions(), run_previous_cluster(tmp_path / "cluster") as cluster:
        cluster.run("garbage", "enable", "--delay", 3600)
        cluster.run("create", "/file", "--location", "7:1")
        cluster.run("rm", "/file")
        config_path = cluster.issue_config(tmp_path, "writer", "--write", "/",
                                           authority_path=cluster.directory / "ca.pem")
        result = run_program("ridgeway", "--config", config_path, "import", "-",
                             stdin=b"path,locations\n/file,7:1\n", expected_status=None)
    assert result.returncode != 0


@pytest.mark.upgrades_from("0.2.0", "0.3.0")
def test_imports_of_fresh_locations_succeed_during_a_roll(tmp_path):
    with run_previous_cluster(tmp_path / "cluster") as cluster:
        cluster.run("garbage", "enable", "--delay", 3600)
        cluster.run("import", "-", stdin=b"path,locations\n/team/old/file,7:100\n")
        cluster.run("rm", "-r", "/team/old")
        writer_path = cluster.issue_config(tmp_path, "writer", "--write", "/team",
                                           authority_path=cluster.directory / "ca.pem")
        cluster.restart_nodes([1, 2], CURRENT)
        for number, config_path in enumerate([writer_path] * 20 + [cluster.config_path]):
            run_program("ridgeway", "--config", config_path, "--timeout", 60, "import", "-",
                        stdin=f"path,locations\n/team/{number},7:{number}\n".encode())
        result = cluster.run("import", "-", stdin=b"path,locations\n/copy,7:100\n",
                             expected_status=1)
        assert "in the trash" in result.stderr
