"""A backup outlasts the replicas that held its cut."""

import itertools
import signal
import subprocess
import time

import ridgeway
from local_cluster import get_program_path, wait_until
from stepped_command import SteppedCommand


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


def test_backup_starts_again_when_a_restart_removes_its_cut(create_cluster, tmp_path):
    cluster = create_cluster(node_count=1)
    file_count = 100_000
    ridgeway.Client(cluster.config_path, timeout=60).create_many(
        [f"/{index}" for index in range(file_count)])

    def has_open_cut():
        return "open cuts" in cluster.run("status").stdout

    with SteppedCommand(cluster, "backup", tmp_path / "backup") as backup:
        backup.advance_until(lambda: cluster.run_json("admin", "events", "--kind", "cut"))
        send_counts = itertools.count(1)
        backup.advance_until(lambda: next(send_counts) > 6)  # It then reads the cut's pages.
        try:
            cluster.stop()
            cluster.start()
            # The replay pins the cut again, unless a snapshot has followed it.
            wait_until(lambda: not has_open_cut(), "the expiry of the cut")
        finally:
            backup.send_signal(signal.SIGCONT)
    assert backup.returncode == 0
    summary = cluster.run_json("restore", tmp_path / "backup", "--verify-only")
    assert summary["file_count"] == file_count
