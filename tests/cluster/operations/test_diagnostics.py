"""Commands name the cause of a failure, a wait or a risk."""

from __future__ import annotations

import subprocess
from pathlib import Path
from typing import Any

import pytest

from local_cluster import LocalCluster, get_program_path, run_program

UNSHARE_HOST_NAME = ["unshare", "--map-root-user", "--uts"]
DEEP_CONFIGURATIONS = {
    "key": "a." * 400_000 + "b = 1\n",
    "quoted key": '"a".' * 200_000 + "b = 1\n",
    "table": "[" + "a." * 400_000 + "b]\n",
    "after strings": 'x = """\'""""\ny = \'\\\'\nz = "\\"" # "\n' + "a." * 400_000 + "b = 1\n",
    "inline tables": "x = " + ("[\n{" + "a." * 4000 + "b = ") * 100 + "1" + "}]" * 100,
}


@pytest.mark.parametrize("name", DEEP_CONFIGURATIONS)
def test_deeply_nested_configuration_is_refused(name: str, tmp_path: Path) -> None:
    config_path = tmp_path / "deep.toml"
    config_path.write_text(DEEP_CONFIGURATIONS[name])
    for result in (run_program("ridgeway", "status", "--config", config_path, expected_status=1),
                   run_program("ridgewayd", "--config", config_path, expected_status=2)):
        assert "the limit is 256" in result.stderr


def test_dots_in_seeds_and_comments_have_no_limit(cluster: LocalCluster) -> None:
    config_path = cluster.directory / "many-seeds.toml"
    config_path.write_text(f"# {'.' * 1000}\ncredentials = \"credentials/admin.pem\"\n"
                           f"seeds = {[f'127.0.0.1:{cluster.base_port}'] * 200}\n")
    run_program("ridgeway", "lookup", "/", "--config", config_path)


def test_merge_names_the_new_owner(cluster: LocalCluster, directory: str) -> None:
    cluster.run("admin", "split", directory, "--fragments", 2)
    assert "is in its parent's partition" in cluster.run("admin", "merge", directory).stdout


def test_status_wait_names_the_node_that_is_down(create_cluster: Any) -> None:
    cluster = create_cluster()
    cluster.stop_nodes(3)
    lines = cluster.run("status", "--wait", "--timeout", 8, expected_status=1).stderr.splitlines()
    cause = f"node 3 at 127.0.0.1:{cluster.get_node_port(3)} is down"
    assert any(f"waiting: {cause}" in line for line in lines[:-1])
    assert cause in lines[-1]


def test_status_warns_of_replicas_in_containers_of_one_machine(create_cluster: Any) -> None:
    if subprocess.run([*UNSHARE_HOST_NAME, "true"]).returncode != 0:
        pytest.skip("cannot create a UTS namespace")
    cluster = create_cluster()
    assert cluster.get_status()["warnings"] == []
    cluster.stop_nodes(3)
    with subprocess.Popen([*UNSHARE_HOST_NAME, "sh", "-ec", 'hostname container; exec "$@"', "sh",
                           str(get_program_path("ridgewayd")), "--config",
                           cluster.get_node_directory(3) / "node.toml"]) as node:
        try:
            warning, = cluster.run_json("status", "--wait", "--timeout", 60)["warnings"]
        finally:
            node.kill()
    assert "containers that share a machine" in warning
