"""File systems that can lose their unsynced writes, as at a power loss."""

import ctypes
import fcntl
import os
import struct
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path
from typing import Iterator

from .cluster import RECOVERY_TIMEOUT_S

CLONE_NEWNS = 0x20000
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
IMAGE_SIZE_BYTES = 8 << 30  # The image is sparse.


class Disk:
    """An ext4 file system on a loop device.

    The device keeps each direct write, even an unsynced one. Without `allows_direct_io`, the
    file system journals data, which makes programs write through the page cache.
    """

    def __init__(self, image: Path, mount_point: Path, allows_direct_io: bool) -> None:
        self._image = image
        self._mount_point = mount_point
        self._data_mode = "ordered" if allows_direct_io else "journal"

    def mount(self) -> None:
        options = f"loop,commit=600,noinit_itable,data={self._data_mode}"
        subprocess.run(["mount", "-o", options, self._image, self._mount_point], check=True)

    def lose_unsynced_writes(self) -> None:
        """Waits until no process uses the file system, and then mounts it again."""
        if not os.path.ismount(self._mount_point):  # The ioctl would shut down the host's disk.
            raise RuntimeError(f"{self._mount_point} is not a mount point")
        descriptor = os.open(self._mount_point, os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN,
                        struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        finally:
            os.close(descriptor)
        deadline = time.monotonic() + RECOVERY_TIMEOUT_S
        while subprocess.run(["umount", self._mount_point], check=False).returncode != 0:
            if time.monotonic() > deadline:
                raise OSError(f"{self._mount_point} is still in use after {RECOVERY_TIMEOUT_S} s")
            time.sleep(0.2)
        self.mount()


@contextmanager
def create_disk(image: Path, mount_point: Path, allows_direct_io: bool = False) -> Iterator[Disk]:
    """The image keeps the files after the block."""
    mount_point.mkdir(parents=True)
    with image.open("xb") as file:
        file.truncate(IMAGE_SIZE_BYTES)
    subprocess.run(["mkfs.ext4", "-q", "-E", "lazy_itable_init,lazy_journal_init", image],
                   check=True)
    disk = Disk(image, mount_point, allows_direct_io)
    disk.mount()
    try:
        (mount_point / "lost+found").rmdir()
        yield disk
    finally:
        subprocess.run(["umount", "--lazy", mount_point], check=False)


def enter_private_mount_namespace() -> None:
    """The mounts and loop devices of this process and its children then end with them."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS) != 0:
        code = ctypes.get_errno()
        raise OSError(code, f"unshare(CLONE_NEWNS), which needs root: {os.strerror(code)}")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
