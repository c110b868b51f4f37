"""The Debian package and the wheel work after they are unpacked outside the checkout."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import fsspec
import pytest
import ridgeway

from documentation import Page
from local_cluster import BUILD_DIRECTORY, REPOSITORY_ROOT, VERSION
from mounts import is_mounted, require_fuse, unmount
from private_root import open_private_root


def run_command(*command, **options):
    result = subprocess.run([str(item) for item in command], capture_output=True, text=True,
                            **options)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def build_project(directory, prefix):
    """Builds `directory`/source in `directory`/build, with the library below `prefix`."""
    run_command("cmake", "-G", "Ninja", "-S", directory / "source", "-B", directory / "build",
                f"-DCMAKE_PREFIX_PATH={prefix}")
    run_command("cmake", "--build", directory / "build")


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
    for package in ("libssl3", "libprotobuf", "libcsv3", "libsimdjson", "libfuse3", " fuse3"):
        assert package in dependencies
    assert "-dev" not in dependencies


def test_every_artifact_reports_the_version(package_path, prefix):
    for program in ("ridgeway", "ridgewayd", "ridgeway-bench"):
        assert run_command(prefix / "bin" / program, "--version").split()[-1] == VERSION
    assert run_command("dpkg-deb", "--field", package_path, "Version").strip() == VERSION
    assert ridgeway.__version__ == VERSION


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="systemd is not installed")
def test_systemd_units_are_valid(prefix):
    for target_path in Path("/lib/systemd/system").glob("*.target"):
        shutil.copy(target_path, prefix / "lib" / "systemd" / "system")
    # An unknown key or a bad value is only a warning.
    result = subprocess.run(["systemd-analyze", "verify", "--man=no", f"--root={prefix.parent}",
                             "ridgewayd@1.service", "ridgeway.target"], capture_output=True)
    assert (result.returncode, result.stderr) == (0, b"")


def test_package_raises_but_never_lowers_socket_buffer_limits(prefix, tmp_path):
    (tmp_path / "rmem_max").write_text("268435456\n")
    (tmp_path / "wmem_max").write_text("212992\n")
    run_command(prefix / "libexec" / "ridgeway" / "raise-socket-buffer-limits", tmp_path)
    assert (tmp_path / "rmem_max").read_text() == "268435456\n"
    assert (tmp_path / "wmem_max").read_text() == "4194304\n"
    assert list(prefix.glob("**/sysctl.d")) == []


def test_library_exports_only_the_public_api(prefix):
    library_path, = prefix.glob("lib/**/libridgeway.so")
    symbols = run_command("nm", "--dynamic", "--defined-only", "--demangle", "-j", library_path)
    assert all(symbol.startswith(("ridgeway::", "ridgeway_")) for symbol in symbols.splitlines())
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
    build_project(tmp_path, prefix)
    assert run_command(tmp_path / "build" / "installed_client", cluster.config_path, "") == "42\n"


def get_library_flags(prefix, *options):
    path, = prefix.glob("lib/**/ridgeway.pc")
    return run_command("pkg-config", *options, path).split()


@pytest.mark.parametrize("source_name", ["main.c", "manual.c", "main.rs"])
def test_c_interface(prefix, cluster, directory, tmp_path, source_name):
    source_path = Path(__file__).parent / "installed_client" / source_name
    if source_name == "manual.c":
        source_path = tmp_path / source_name
        source_path.write_text(*Page("docs/c-interface.md").get_code("c"))
    if source_path.suffix == ".c":
        run_command("cc", "-std=c11", "-Wall", "-Wextra", "-Wpedantic", "-Werror",
                    "-fsanitize=address", source_path, "-o", tmp_path / "program",
                    *get_library_flags(prefix, "--cflags", "--libs"))
    elif shutil.which("rustc"):
        run_command("rustc", "--edition=2021", source_path, "-o", tmp_path / "program",
                    *get_library_flags(prefix, "--libs"))
    else:
        pytest.skip("rustc is not installed")
    library_directory, = get_library_flags(prefix, "--variable=libdir")
    output = run_command(tmp_path / "program", cluster.config_path, f"{directory}/file",
                         env=os.environ | {"LD_LIBRARY_PATH": library_directory})
    assert output == "17:991\n"
    assert ridgeway.Client(cluster.config_path).lookup(f"{directory}/file").size == 5


def test_installed_mount_helper_runs_the_installed_program(prefix, tmp_path):
    result = subprocess.run([prefix / "sbin" / "mount.ridgeway", tmp_path / "missing.toml",
                             tmp_path, "-o", "rw,file_ttl=1"], capture_output=True, text=True)
    assert result.returncode == 32 and "missing.toml" in result.stderr


def build_earlier_package(directory):
    """Returns a package with libridgeway.so.0.0, and a program that is linked against that."""
    library_directory = directory / "package" / "usr" / "lib"
    library_directory.mkdir(parents=True)
    library_path = library_directory / "libridgeway.so.0.0.1"
    run_command("cc", "-shared", "-Wl,-soname,libridgeway.so.0.0", "-xc", "-", "-o", library_path,
                input="int GetAnswer(void) { return 42; }")
    (library_directory / "libridgeway.so.0.0").symlink_to(library_path.name)
    run_command("cc", "-xc", "-", "-xnone", library_path, "-o", directory / "program",
                input="int GetAnswer(void); int main() { return GetAnswer() != 42; }")
    (directory / "package" / "DEBIAN").mkdir()
    (directory / "package" / "DEBIAN" / "control").write_text(
        "Package: ridgeway\nVersion: 0.0.1\nMaintainer: none\nDescription: an earlier release\n"
        f"Architecture: {run_command('dpkg', '--print-architecture')}")
    run_command("dpkg-deb", "--build", directory / "package")
    return directory / "package.deb", directory / "program"


def test_upgrade_keeps_the_library_of_another_soname(package_path, tmp_path):
    earlier_package_path, program_path = build_earlier_package(tmp_path)
    with open_private_root(tmp_path / "root") as root:
        program = root.add_file(program_path)
        for path in [earlier_package_path, package_path] * 2 + [package_path]:
            root.run("dpkg", "--unpack", root.add_file(path))
            root.run(program)
            root.run("dpkg", "--configure", "ridgeway")
            root.run(program)
            assert "ridgeway" not in root.run("dpkg-divert", "--list")
        root.run("dpkg", "--remove", "ridgeway")
        assert root.run("find", "/usr/lib", "-maxdepth", 2, "-name", "libridgeway*") == ""


def test_failed_upgrade_leaves_no_diversion(package_path, tmp_path):
    earlier_package_path, program_path = build_earlier_package(tmp_path)
    with open_private_root(tmp_path / "root") as root:
        root.install_package(earlier_package_path)
        # The limit on the size of a file lets the unpacking fail.
        root.run("sh", "-c", 'trap "" XFSZ; ulimit -f 4000; dpkg --install "$0"',
                 root.add_file(package_path), expected_status=1)
        assert root.run("dpkg-query", "--show", "ridgeway").split()[-1] == "0.0.1"
        assert "ridgeway" not in root.run("dpkg-divert", "--list")
        root.run(root.add_file(program_path))


def test_cpp_example_of_the_manual(prefix, cluster, tmp_path):
    page = Page("docs/clients.md")
    source_directory = tmp_path / "source"
    source_directory.mkdir()
    (source_directory / "CMakeLists.txt").write_text(
        "cmake_minimum_required(VERSION 3.20)\nproject(Example CXX)\n"
        "add_executable(your_program main.cc)\n" + page.get_code("cmake")[0])
    (source_directory / "main.cc").write_text(
        page.get_code("cpp")[0]
        + "int main(int, char** argv) { return !CreateFile(argv[1]).ok(); }")
    build_project(tmp_path, prefix)
    run_command(tmp_path / "build" / "your_program", cluster.config_path)
    assert cluster.run_json("lookup", "/f")["size"] == 5


@pytest.fixture(scope="module")
def site_directory(tmp_path_factory):
    """The directory in which pip has installed the wheel."""
    if subprocess.run([sys.executable, "-c", "import setuptools, pip"]).returncode != 0:
        pytest.skip("this Python lacks pip or setuptools")
    tmp_path = tmp_path_factory.mktemp("wheel")
    source_directory = tmp_path / "source"
    shutil.copytree(REPOSITORY_ROOT / "python", source_directory / "python")
    for name in ("pyproject.toml", "setup.py", "version.txt"):
        shutil.copy(REPOSITORY_ROOT / name, source_directory)
    pip = [sys.executable, "-m", "pip"]
    # This Python may lack the module wheel. Debian's setuptools works only in Debian's Python.
    wheel_module_path, = Path("/usr/share/python-wheels").glob("wheel-*.whl")
    run_command(*pip, "wheel", "--no-build-isolation", "--no-index", "--wheel-dir", tmp_path,
                source_directory, env=os.environ | {"RIDGEWAY_BUILD_DIRECTORY": BUILD_DIRECTORY,
                                                    "PYTHONPATH": wheel_module_path})
    wheel_path, = tmp_path.glob(f"ridgeway-{VERSION}-*.whl")
    run_command(*pip, "install", "--no-index", "--target", tmp_path / "site", wheel_path)
    return tmp_path / "site"


def test_no_installed_file_loads_a_library_from_the_checkout(prefix, site_directory):
    for path in (*prefix.glob("bin/*"), *prefix.glob("lib/**/libridgeway.so"),
                 *site_directory.glob("ridgeway/*.so")):
        assert str(REPOSITORY_ROOT) not in run_command("readelf", "--dynamic", path), path


def test_wheel_runs_the_examples(site_directory, cluster, directory, tmp_path):
    assert (site_directory / "ridgeway" / "py.typed").exists()
    for name in ("checkpoint.py", "shuffled_epoch.py"):
        output = run_command(sys.executable, "-S", REPOSITORY_ROOT / "examples" / name,
                             f"{directory}/step", "--config", cluster.config_path, cwd=tmp_path,
                             env={"PYTHONPATH": site_directory})
        assert "4000 files" in output


COPY_PROGRAM = """
import sys
from ridgeway.fsspec import RidgewayFileSystem
from ridgeway.object_store import FsspecObjectStore
config_path, store_path, directory = sys.argv[1:]
file_system = RidgewayFileSystem(config_path, 60, FsspecObjectStore(store_path))
file_system.pipe(f"{directory}/copy", file_system.cat(f"{directory}/original"))
"""


def test_installed_mount_and_wheel_read_the_files_of_each_other(prefix, site_directory, cluster,
                                                                directory, tmp_path):
    require_fuse()
    mount_point, store_path = tmp_path / "mount", tmp_path / "objects"
    mount_point.mkdir()
    try:
        run_command(prefix / "sbin" / "mount.ridgeway", cluster.config_path, mount_point, "-o",
                    f"root={directory},object_store={store_path},timeout=60", cwd=tmp_path)
        assert is_mounted(mount_point)
        (mount_point / "original").write_bytes(b"contents")
        fsspec_parent = Path(fsspec.__file__).parents[1]
        run_command(sys.executable, "-S", "-c", COPY_PROGRAM, cluster.config_path, store_path,
                    directory, cwd=tmp_path,
                    env={"PYTHONPATH": f"{site_directory}:{fsspec_parent}"})
        assert (mount_point / "copy").read_bytes() == b"contents"
    finally:
        unmount(mount_point)
