"""A backup outlasts the replicas that held its cut."""

import signal
import subprocess
import time

import ridgeway
from local_cluster import get_program_path


def test_backup_starts_again_when_a_drain_removes_its_cut(create_cluster, tmp_path):
    cluster = create_cluster(node_count=6)
    cluster.run("admin", "balancer", "off")
    cluster.run("status", "--wait")
    file_count = 300_000
    ridgeway.Client(cluster.config_path, timeout=60).create_many(
        [f"/{index}" for index in range(file_count)])
    with subprocess.Popen([get_program_path("ridgeway"), "--config", cluster.config_path,
                           "backup", tmp_path / "backup"],
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as backup:
        try:
            # The backup runs in short steps until it has pinned its cut.
            while backup.poll() is None:
                time.sleep(0.002)
                backup.send_signal(signal.SIGSTOP)
                if cluster.run_json("admin", "events", "--kind", "cut"):
                    break
                backup.send_signal(signal.SIGCONT)
            cluster.run("admin", "drain", *cluster.get_status()["shards"][0]["replicas"])
        finally:
            backup.send_signal(signal.SIGCONT)
        output = backup.communicate(timeout=120)[0]
    assert backup.returncode == 0 and f"backed up {file_count} files" in output, output
