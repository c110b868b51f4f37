"""Runs the code blocks of the manual, as they stand in its pages, on real clusters.

Only what belongs to a real host is replaced: ports, host names, system directories, sudo, apt and
systemctl. test_packaging.py runs the blocks that build and install.
"""

import json
import os
import re
import shutil
import signal
import subprocess
import sys

import pytest
import ridgeway

from disaster import Disaster
from documentation import Page
from local_cluster import BUILD_DIRECTORY, REPOSITORY_ROOT, run_program
from write_load import run_write_load

# $NODES_DIRECTORY stands for /var/lib/ridgeway. A restart takes one node at a time.
SHELL_MOCKS = """
sudo() { if [[ $1 == -u ]]; then shift 2; fi; "$@"; }
apt() { :; }
systemctl() {
  local directory=(--directory "$NODES_DIRECTORY") node
  case $1 in
    enable) ridgeway host start "${directory[@]}" ;;
    disable) ridgeway host stop "${directory[@]}" --node "${3#*@}" ;;
    restart)
      for node in "$NODES_DIRECTORY"/node-*; do
        ridgeway status --wait
        ridgeway host stop "${directory[@]}" --node "${node##*-}"
        ridgeway host start "${directory[@]}"
      done ;;
    *) return 1 ;;
  esac
}
"""

OPERATIONS = Page("docs/operations.md")


def apply_replacements(code, replacements):
    for pattern, replacement in replacements.items():
        code, count = re.subn(pattern, str(replacement), code)
        assert count > 0, f"{pattern} does not occur in:\n{code}"
    return code


def run_code(command, cluster, working_directory, expected_status=0):
    environment = os.environ | {
        "PATH": os.pathsep.join([str(BUILD_DIRECTORY / "bin"), os.environ["PATH"]]),
        "PYTHONPATH": os.pathsep.join(sys.path),
        "RIDGEWAY_CONFIG": str(cluster.config_path),
        "NODES_DIRECTORY": str(cluster.directory)}
    result = subprocess.run(command, cwd=working_directory, env=environment, capture_output=True,
                            text=True, timeout=600)
    assert result.returncode == expected_status, result.stdout + result.stderr
    return result.stdout


def run_shell(blocks, cluster, replacements=None, working_directory=None):
    """Runs `blocks` as one script, by default in the parent of the cluster's directory."""
    # -e ignores the failure of a command before "&&".
    code = apply_replacements("(exit $?)\n".join(blocks), replacements or {})
    return run_code(["bash", "-euxo", "pipefail", "-c", SHELL_MOCKS + code], cluster,
                    working_directory or cluster.directory.parent)


def run_operation(heading, cluster, replacements=None):
    return run_shell(OPERATIONS.get_code("sh", heading), cluster, replacements,
                     cluster.directory / "credentials")


def create_dataset(cluster):
    cluster.run("mkdir", "--parents", "/datasets/train")
    cluster.run("create", "/datasets/train/shard-0.tar", "--location", "17:991")


def test_readme_quick_start(create_cluster):
    cluster = create_cluster(start=False)
    (cluster.directory.parent / "build").mkdir()
    (cluster.directory.parent / "build" / "release").symlink_to(BUILD_DIRECTORY)
    blocks = [code for code in Page("README.md").get_code("sh") if "ridgeway cluster" in code]
    output = run_shell(blocks, cluster,
                       {"cluster start": f"cluster start --base-port {cluster.base_port}"})
    assert "17:991" in output and re.search(r"17\D+991\)\]", output)
    assert cluster.get_node_pid(1) is None


def test_clients_page(create_cluster):
    cluster = create_cluster()
    create_dataset(cluster)
    page = Page("docs/clients.md")
    output = "".join(run_code([sys.executable, "-c", code], cluster, cluster.directory.parent)
                     for code in page.get_code("python"))
    assert "/datasets/train/shard-0.tar" in output
    output = run_shell(page.get_code("sh"), cluster, working_directory=REPOSITORY_ROOT)
    assert "committed 4000 files" in output and "resolved 4000 files" in output


def test_upgrade_guide(create_cluster):
    cluster = create_cluster()
    with run_write_load(cluster):
        run_shell(Page("docs/guides/upgrade.md").get_code("sh"), cluster)
    assert cluster.get_status()["upgrade_held"] is False
    cluster.run("restore", cluster.directory.parent / "before-upgrade.backup", "--verify-only")


def test_changes_page(cluster):
    page = Page("docs/changes.md")
    assert '"kind": "mkdir", "path": "/announced"' in run_shell(page.get_code("sh"), cluster)
    feed_code, watch_code = page.get_code("python")
    assert "create /announced/f 5" in run_code([sys.executable, "-c", feed_code], cluster,
                                               cluster.directory)
    run_code([sys.executable, "-c", watch_code], cluster, cluster.directory)


def test_command_line_page(cluster):
    create_dataset(cluster)
    page = Page("docs/command-line.md")
    run_shell(page.get_code("sh"), cluster)
    assert "shard-0.tar" in (cluster.directory.parent / "datasets.jsonl").read_text()

    lines, = page.get_code("json")
    cluster.run("import", "-", stdin=lines.encode())
    assert cluster.export_entries("/a")["/a/b"] == json.loads(lines.splitlines()[-1])
    cluster.run("rm", "-r", "/a")
    rows, = page.get_code("csv")
    cluster.run("import", "-", stdin=rows.encode())
    assert len(cluster.run_json("lookup", "/a/b")["locations"]) == 2


def test_quota_commands(cluster):
    assert "50000000" in run_shell(Page("docs/quotas.md").get_code("sh", "Commands"), cluster)


def test_garbage_queue_section(create_cluster):
    cluster = create_cluster(node_count=1)
    create_dataset(cluster)
    page = Page("docs/freeing-data.md")
    assert "86400 s" in run_shell(page.get_code("sh", "The garbage queue"), cluster)
    cluster.run("rm", "/datasets/train/shard-0.tar")
    collector = [sys.executable, "-c", *page.get_code("python", "The garbage queue")]
    cluster.run("garbage", "disable")
    cluster.run("garbage", "enable")
    assert run_code(collector, cluster, cluster.directory) == ""
    cluster.run("garbage", "enable", "--delay", 0)
    assert run_code(collector, cluster, cluster.directory) == "free 17 991\n"


def test_trash_section(create_cluster):
    cluster = create_cluster(node_count=1)
    create_dataset(cluster)
    entries = cluster.export_entries("/datasets")
    output = run_shell(Page("docs/freeing-data.md").get_code("sh", "The trash"), cluster)
    assert "/datasets/train" in output
    assert cluster.export_entries("/datasets") == entries


def test_import_of_a_file_system(cluster, tmp_path):
    names = ["a b/\"c\",\n", os.fsdecode(b"\xff")]
    (tmp_path / "a b").mkdir()
    (tmp_path / "link").symlink_to("a b")
    for name in names:
        (tmp_path / name).write_text("data")
    script, = Page("docs/command-line.md").get_code("bash")
    run_shell([f"SOURCE={tmp_path}\n{script}"], cluster)
    entries = cluster.export_entries("/imported")
    assert len(entries) == 4 and entries["/imported/link"]["link_target"] == "a b"
    for name in names:
        entry, attributes = entries[f"/imported/{name}"], (tmp_path / name).stat()
        assert (entry["size"], entry["mtime_ns"]) == (4, attributes.st_mtime_ns)
        assert entry["locations"] == [{"server": 1, "object": attributes.st_ino}]
        assert (entry["mode"], entry["uid"]) == (attributes.st_mode & 0o7777, attributes.st_uid)


def test_import_of_a_file_system_shares_hard_links(create_cluster, tmp_path):
    cluster = create_cluster(node_count=1)
    for name in ("single", "first"):
        (tmp_path / name).write_text("data")
    (tmp_path / "second").hardlink_to(tmp_path / "first")
    script, = Page("docs/command-line.md").get_code("bash")
    run_shell([f"SOURCE={tmp_path}\n{script}"], cluster)
    assert {path for path, entry in cluster.export_entries().items() if entry.get("is_shared")} == {
        "/imported/first", "/imported/second"}
    cluster.run("garbage", "enable")


def test_catch_up_deletes_nothing_after_a_failed_import(create_cluster, tmp_path):
    cluster = create_cluster(node_count=1)
    (tmp_path / "output").touch()
    (tmp_path / "sample").touch()
    script, = Page("docs/command-line.md").get_code("bash")
    script = f"SOURCE={tmp_path}\n{script}"
    run_shell([script], cluster)
    (tmp_path / "output").unlink()
    (tmp_path / "output").mkdir()
    (tmp_path / "sample").rename(tmp_path / "output" / "sample")
    catch_up = ["bash", "-c", script.replace("ridgeway import", "ridgeway import --update")]
    run_code(catch_up, cluster, cluster.directory.parent, expected_status=1)
    assert sorted(cluster.export_entries("/imported")) == ["/imported/output", "/imported/sample"]
    mirror, = re.findall(r"`(ridgeway import [^`]*--mirror[^`]*)`",
                         (REPOSITORY_ROOT / "docs/guides/migrate.md").read_text())
    run_shell([script.replace("ridgeway import listing.jsonl", mirror)], cluster)
    assert cluster.run("find", "/imported", "--type", "f").stdout == "/imported/output/sample\n"


def test_balancer_page(cluster):
    run_shell(Page("docs/balancer.md").get_code("sh", "Balancer"), cluster)  # Not the benchmarks.
    assert not cluster.get_status()["balancer_enabled"]


def test_deployment_page(create_cluster, tmp_path):
    hosts = [create_cluster(node_count=2, start=False) for _ in range(3)]
    seeds = {f"meta{number}:7000": f"localhost:{host.base_port}"
             for number, host in enumerate(hosts, 1)}
    page = Page("docs/deployment.md")
    issue, copy = page.get_code("sh", "Issue credentials")
    start, check = page.get_code("sh", "Start the hosts")
    run_shell([issue], hosts[0], seeds, tmp_path)
    for host in reversed(hosts):
        replacements = seeds | {
            " -g ridgeway": "",
            "/etc/ridgeway": host.directory.parent,
            "host configure": f"host configure --directory {host.directory} --nodes 2 "
                              f"--base-port {host.base_port} --listen-host 127.0.0.1 "
                              f"--failure-domain {host.base_port}",
            r"--bootstrap --initial-nodes \d+":
                "--bootstrap --initial-nodes 6" if host is hosts[0] else ""}
        run_shell([copy, start], host, replacements, tmp_path)
    assert "serving, settled" in run_shell([check], hosts[0], working_directory=tmp_path)

    ridgeway.Client(tmp_path / "client.toml").mkdir("/checkpoints")
    training_client = ridgeway.Client(tmp_path / "training.toml")
    training_client.create("/checkpoints/file")
    with pytest.raises(PermissionError):
        training_client.create("/file")

    hosts[0].config_path = tmp_path / "client.toml"
    run_shell(OPERATIONS.get_code("sh", "Revoke credentials"), hosts[0], None, tmp_path)
    assert "credential_revoked" in hosts[0].run("admin", "events").stdout


def test_configuration_page(create_cluster, tmp_path):
    cluster = create_cluster(node_count=1)
    cluster.stop()
    page = Page("docs/configuration.md")
    config_text, = page.get_code("toml")
    (tmp_path / "node-1.toml").write_text(apply_replacements(config_text, {
        "/var/lib/ridgeway": tmp_path, "/etc/ridgeway": cluster.directory / "credentials",
        r"0\.0\.0\.0|meta\d\.example\.com": "127.0.0.1", ":7000": f":{cluster.base_port}"}))
    bootstrap, start = page.get_code("sh")[0].splitlines()
    run_shell([bootstrap], cluster, {r"--initial-nodes \d+ &&": "--initial-nodes 1"}, tmp_path)
    node = subprocess.Popen(["bash", "-c", f"exec {BUILD_DIRECTORY}/bin/{start}"], cwd=tmp_path)
    try:
        status = cluster.run_json("status", "--wait")
        assert status["nodes"][0]["data_directory"] == str(tmp_path / "node-1" / "data")
    finally:
        node.send_signal(signal.SIGTERM)
    assert node.wait(timeout=60) == 0


def test_every_operation_has_a_test():
    source = Page(__file__).text
    assert [block.heading for block in OPERATIONS.get_blocks()
            if block.language == "sh" and f'"{block.heading}"' not in source] == []


def test_backup_and_restore(create_cluster):
    cluster, new_cluster = create_cluster(), create_cluster(node_count=1)
    create_dataset(cluster)
    run_operation("Back up and restore", cluster, {"new-cluster.toml": new_cluster.config_path})
    assert new_cluster.export_entries() == cluster.export_entries()


def test_recover_a_shard(create_cluster):
    disaster = Disaster(create_cluster(node_count=5))
    expected_entries = disaster.cluster.export_entries()
    disaster.stop_survivor()
    disaster.lose_majority()
    groups = " ".join(map(str, disaster.get_groups_without_majority()))
    run_operation("Recover a shard", disaster.cluster, {"0 2": groups})
    assert disaster.cluster.export_entries() == expected_entries


def test_drain_and_remove(create_cluster):
    cluster = create_cluster(node_count=4)
    node_id, = [node["id"] for node in cluster.get_status()["nodes"]
                if node["data_directory"].endswith("node-3/data")]
    with run_write_load(cluster):
        run_operation("Drain and remove a node", cluster, {r"\b7\b": node_id})
    assert all(node_id not in shard["replicas"] for shard in cluster.get_status()["shards"])


def test_storage_repair(create_cluster):
    cluster = create_cluster(node_count=1)
    cluster.run("import", "-", stdin=b"path,locations\n/a/b,17:1 3:8\n/a/c,4:2\n")
    expected_entries = cluster.export_entries()
    expected_entries["/a/b"]["locations"][0]["server"] = 901
    run_operation("Replace a storage server's locations", cluster)
    assert cluster.export_entries() == expected_entries
    assert cluster.run("find", "/", "--server", 17).stdout == ""
    run_operation("Replace a storage server's locations", cluster)  # The last round finds nothing.


def test_ticket_key_rotation(create_cluster):
    cluster = create_cluster()
    with run_write_load(cluster):
        run_operation("Rotate keys", cluster)


def test_authority_rotation(create_cluster, tmp_path):
    cluster = create_cluster()
    old_config_path = shutil.copytree(cluster.directory / "credentials", tmp_path / "credentials"
                                      ).with_name("client.toml")
    shutil.copy(cluster.config_path, old_config_path)
    add_key, reissue, drop_key, end_tickets = OPERATIONS.get_code(
        "sh", "Replace the certificate authority's key")

    def replace_credentials(first_step):
        run_shell([first_step, reissue], cluster, {"meta1.pem": "node.pem"},
                  cluster.directory / "credentials")
        with run_write_load(cluster):
            run_operation("Restart or upgrade", cluster)

    replace_credentials(add_key)
    run_program("ridgeway", "--config", old_config_path, "ls", "/")
    old_client = ridgeway.Client(old_config_path)
    old_client.lookup("/")
    replace_credentials(drop_key)
    run_shell([end_tickets], cluster)
    assert "permission_denied" in run_program("ridgeway", "--config", old_config_path, "ls", "/",
                                              expected_status=1).stderr
    with pytest.raises(PermissionError):
        old_client.lookup("/")
