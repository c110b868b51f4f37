"""A program that was linked with one SONAME works with every build of that SONAME.

Types, inline functions and default values of include/ridgeway are compiled into the caller, so the
ABI is the text of those headers without comments and white space. packaging/abi-digests.txt has its
digest for each SONAME.
"""

from __future__ import annotations

import hashlib
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from local_cluster import BUILD_DIRECTORY, REPOSITORY_ROOT, get_released_versions

INCLUDE_DIRECTORY = REPOSITORY_ROOT / "include" / "ridgeway"
DIGESTS_PATH = REPOSITORY_ROOT / "packaging" / "abi-digests.txt"


def compute_abi_digest(include_directory: Path) -> str:
    headers = b"".join(path.read_bytes() for path in sorted(include_directory.rglob("*.h")))
    code = subprocess.run(["g++", "-x", "c++", "-fpreprocessed", "-dD", "-E", "-P", "-w", "-"],
                          input=headers, capture_output=True, check=True).stdout
    return hashlib.sha256(b"".join(code.split())).hexdigest()


def read_soversion() -> str:
    headers = subprocess.check_output(["objdump", "-p", BUILD_DIRECTORY / "lib" / "libridgeway.so"])
    soversion, = re.findall(r"SONAME\s+libridgeway\.so\.(\S+)", headers.decode())
    return soversion


def test_headers_have_the_abi_of_the_soname() -> None:
    soversion, digest = read_soversion(), compute_abi_digest(INCLUDE_DIRECTORY)
    is_released = any(version.startswith(f"{soversion}.") for version in get_released_versions())
    advice = ("it is released, so raise the minor version in version.txt" if is_released
              else f"it is not released, so write '{soversion} {digest}' to {DIGESTS_PATH}")
    digests = dict(line.split() for line in DIGESTS_PATH.read_text().splitlines())
    assert digests.get(soversion) == digest, f"ABI {soversion} has changed; {advice}"


@pytest.mark.parametrize("old_text, new_text, changes_abi", [
    ("struct DiskUsage {", "struct DiskUsage { int added_member;", True),
    ("kVersionMismatch = 10", "kVersionMismatch = 99", True),
    ("struct DiskUsage {", "// A comment.\nstruct   DiskUsage\n{", False)])
def test_digest_depends_only_on_declarations(tmp_path: Path, old_text: str, new_text: str,
                                             changes_abi: bool) -> None:
    shutil.copytree(INCLUDE_DIRECTORY, tmp_path, dirs_exist_ok=True)
    for path in tmp_path.rglob("*.h"):
        path.write_text(path.read_text().replace(old_text, new_text))
    assert (compute_abi_digest(tmp_path) != compute_abi_digest(INCLUDE_DIRECTORY)) == changes_abi
