"""The Debian package works after it is unpacked outside the checkout."""

import json
import shutil
import subprocess
from pathlib import Path

import pytest

from local_cluster import BUILD_DIRECTORY


def run_command(*command):
    result = subprocess.run([str(item) for item in command], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


@pytest.fixture(scope="module")
def package_path(tmp_path_factory):
    output_directory = tmp_path_factory.mktemp("package")
    run_command("cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", "-B", output_directory)
    path, = output_directory.glob("*.deb")
    return path


@pytest.fixture(scope="module")
def prefix(package_path):
    run_command("dpkg-deb", "--extract", package_path, package_path.parent / "root")
    return package_path.parent / "root" / "usr"


def test_package_declares_its_shared_libraries(package_path):
    dependencies = run_command("dpkg-deb", "--field", package_path, "Depends")
    for package in ("libssl3", "libprotobuf", "libcsv3", "libsimdjson"):
        assert package in dependencies
    assert "-dev" not in dependencies


def test_library_exports_only_the_public_api(prefix):
    library_path, = prefix.glob("lib/**/libridgeway.so")
    symbols = run_command("nm", "--dynamic", "--defined-only", "--demangle", "-j", library_path)
    assert all(symbol.startswith("ridgeway::") for symbol in symbols.splitlines())
    assert "ridgeway::ClientCore::" not in symbols


def test_installed_programs_and_library_run_a_cluster(prefix, create_cluster, tmp_path):
    cluster = create_cluster(start=False)
    run_command(prefix / "bin" / "ridgeway", "cluster", "start", "--directory", cluster.directory,
                "--base-port", cluster.base_port)
    assert Path(f"/proc/{cluster.get_node_pid(1)}/exe").resolve().is_relative_to(prefix)
    report = subprocess.run(
        [prefix / "bin" / "ridgeway-bench", "run", "peak", "--config", cluster.config_path,
         "--entries", "5000", "--clients", "10", "--rate", "300", "--duration", "2", "--json"],
        stdout=subprocess.PIPE, check=True)
    assert json.loads(report.stdout)["wrong_answers"] == 0

    shutil.copytree(Path(__file__).parent / "installed_client", tmp_path / "source")
    run_command("cmake", "-G", "Ninja", "-S", tmp_path / "source", "-B", tmp_path / "build",
                f"-DCMAKE_PREFIX_PATH={prefix}")
    run_command("cmake", "--build", tmp_path / "build")
    assert run_command(tmp_path / "build" / "installed_client", cluster.config_path, "") == "42\n"
