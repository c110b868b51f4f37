"""A copy-on-write view of this machine's root directory, in which a test can install packages."""

from __future__ import annotations

import contextlib
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

# The mounts exist only in the namespace of this process, which ends with its standard input.
MOUNT_SCRIPT = """
mount -t tmpfs none "$0" && cd "$0" && mkdir upper work root
mount -t overlay overlay -o lowerdir=/,upperdir=upper,workdir=work root
mount -t tmpfs none root/run
mount -t tmpfs none root/dev && touch root/dev/null && mount --bind /dev/null root/dev/null
echo mounted
exec cat
"""


class PrivateRoot:
    def __init__(self, pid: int, mount_directory: Path) -> None:
        self._command_prefix = ["nsenter", "--mount", "--net", "--root", "--target", str(pid),
                                "chroot", str(mount_directory)]
        self.directory = Path(f"/proc/{pid}/root{mount_directory}")

    def run(self, *command: Any, expected_status: int = 0) -> str:
        result = subprocess.run([*self._command_prefix, *map(str, command)], capture_output=True,
                                text=True, timeout=300)
        assert result.returncode == expected_status, result.stdout + result.stderr
        return result.stdout

    def add_file(self, path: Path) -> str:
        """Copies the file, and returns the path of the copy inside the root directory."""
        shutil.copy(path, self.directory)
        return f"/{path.name}"

    def install_package(self, path: Path) -> None:
        self.run("dpkg", "--install", self.add_file(path))


@contextlib.contextmanager
def open_private_root(mount_directory: Path) -> Iterator[PrivateRoot]:
    """Skips the test without the privilege. The root directory has no network and no systemd."""
    mount_directory.mkdir()
    with subprocess.Popen(["unshare", "--mount", "--net", "sh", "-ec", MOUNT_SCRIPT,
                           mount_directory],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout is not None
        if not process.stdout.readline():
            pytest.skip("cannot mount an overlay file system")
        yield PrivateRoot(process.pid, mount_directory / "root")
