"""A program that is linked against the previous release's library survives the package upgrade."""

import subprocess

import pytest

from local_cluster import VERSION
from mixed_cluster import CURRENT, PREVIOUS
from private_root import open_private_root

pytestmark = pytest.mark.upgrades_from("0.2.0", "0.3.0")

PROGRAM_SOURCE = """
#include <ridgeway/client.h>
#include <cstdio>
int main() { std::puts(ridgeway::LoadClientConfig("/missing").status().ToString().c_str()); }
"""


def test_linked_program_starts_after_upgrade_and_rollback(tmp_path):
    previous_package_path = next(PREVIOUS.build_directory.glob("packages/*.deb"), None)
    if previous_package_path is None:
        pytest.skip(f"{PREVIOUS.build_directory} has no package; run cpack there")
    subprocess.run(["cpack", "--config", CURRENT.build_directory / "CPackConfig.cmake",
                    "-B", tmp_path], check=True)
    package_path, = tmp_path.glob("*.deb")
    with open_private_root(tmp_path / "root") as root:
        root.install_package(previous_package_path)
        (root.directory / "main.cc").write_text(PROGRAM_SOURCE)
        root.run("c++", "-std=c++20", "/main.cc", "-lridgeway", "-o", "/program")
        for path in (package_path, previous_package_path, package_path):
            root.install_package(path)
            assert root.run("/program").startswith("not_found")
        assert root.run("/usr/bin/ridgewayd", "--version").split()[-1] == VERSION
