"""The scans and backups of either release, while nodes of both serve."""

import json

from mixed_cluster import CURRENT, PREVIOUS, run_previous_cluster

FILE_COUNT = 6000


def test_scans_and_backups_work_with_nodes_of_both_releases(tmp_path):
    with run_previous_cluster(tmp_path / "cluster") as cluster:
        rows = "".join(f"/team/data/{number % 3}/{number},2,{number % 10}:{number}\n"
                       for number in range(FILE_COUNT))
        cluster.run("import", "-", stdin=f"path,size,locations\n{rows}/other,1,7:1\n".encode())
        cluster.run("admin", "migrate", "/team/data/1", "--to", 2)
        cluster.run("rm", "-r", "/team/data/2")
        reader = cluster.issue_config(tmp_path, "reader", "--read", "/team",
                                      "--seed", cluster.get_node_address(1),
                                      authority_path=cluster.directory / "ca.pem")
        for upgraded_numbers in ([], [1, 3, 5]):
            cluster.restart_nodes(upgraded_numbers, CURRENT)
            for release in (CURRENT, PREVIOUS):
                rows = cluster.run_with(release, "du", "/team/data", "--depth", 1)
                assert [row["file_count"] for row in rows] == [4000, 2000, 2000]
                assert len(cluster.run_with(release, "find", "/team", "--server", 7)) == 600
                summary = cluster.run_with(release, "backup", tmp_path / "backup")
                assert (summary["file_count"], summary["trash_file_count"]) == (4001, 2000)
            assert len(cluster.export_entries("/team/data")) == 4002
        scan = ["--config", reader, "du", "/team", "--json"]
        command = CURRENT.get_program_path("ridgeway")
        assert "admin role" in cluster.run(*scan, program=command, expected_status=1).stderr
        cluster.restart_nodes(cluster.get_node_numbers(), CURRENT)
        cluster.wait_for_newest_feature_version()
        assert json.loads(cluster.run(*scan, program=command).stdout)["file_count"] == 4000
