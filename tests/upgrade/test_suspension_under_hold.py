"""The end of a killed command's suspension at feature version 5, which cannot restart the delay."""

import os
import signal
import subprocess

from mixed_cluster import CURRENT, run_previous_cluster


def kill_import_during_its_suspension(cluster, input_path):
    """The import blocks when its errors have filled a pipe."""
    input_path.write_text("path,locations\n/file,7:1\n" + "relative,\n" * 20_000)
    with subprocess.Popen([CURRENT.get_program_path("ridgeway"), "--config", cluster.config_path,
                           "--timeout=60", "import", input_path, "--keep-going"],
                          stderr=subprocess.PIPE) as process:
        assert os.read(process.stderr.fileno(), 1)
        process.kill()


def end_suspension(cluster, **options):
    (reason,) = cluster.run_json("garbage", "status")["suspensions"]
    return cluster.run("garbage", "resume", reason, "--timeout", 60, **options)


def test_suspension_stays_until_the_delay_can_restart(tmp_path):
    with run_previous_cluster(tmp_path / "cluster") as cluster:
        cluster.run("admin", "upgrade", "hold")
        cluster.restart_nodes(cluster.get_node_numbers(), CURRENT, signal.SIGKILL)
        cluster.run("garbage", "enable", "--delay", 3600)
        cluster.run("create", "/file", "--location", "7:1")
        cluster.run("rm", "/file")
        kill_import_during_its_suspension(cluster, tmp_path / "input.csv")
        end_suspension(cluster)  # The queue has never been off.

        kill_import_during_its_suspension(cluster, tmp_path / "input.csv")
        cluster.run("garbage", "disable")
        cluster.run("garbage", "enable")
        assert "feature version 6" in end_suspension(cluster, expected_status=1).stderr

        cluster.run("admin", "upgrade", "resume")
        cluster.wait_for_newest_feature_version()
        end_suspension(cluster)
        assert cluster.run_json("garbage", "status")["suspensions"] == []
