"""Builds the native module with CMake. `scripts/install-dependencies build` installs its needs.

RIDGEWAY_BUILD_DIRECTORY names a build to reuse, which must be configured for this Python version.
"""

import os
import subprocess
import sys
from pathlib import Path

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext


class CMakeBuild(build_ext):
    def build_extension(self, extension: Extension) -> None:
        reused_directory = os.environ.get("RIDGEWAY_BUILD_DIRECTORY")
        build_directory = Path(reused_directory or self.build_temp).resolve()
        job_count = os.environ.get("RIDGEWAY_JOBS", str(len(os.sched_getaffinity(0))))
        if not reused_directory:
            subprocess.run(["cmake", "-S", Path(__file__).resolve().parent, "-B", build_directory,
                            "-GNinja", "-DCMAKE_BUILD_TYPE=Release", "-DRIDGEWAY_BUILD_TESTS=OFF",
                            f"-DPython_EXECUTABLE={sys.executable}"], check=True)
        subprocess.run(["cmake", "--build", build_directory, "--target", "ridgeway_python",
                        "--parallel", job_count], check=True)
        destination = Path(self.get_ext_fullpath(extension.name))
        destination.parent.mkdir(parents=True, exist_ok=True)
        self.copy_file(str(build_directory / "python" / "ridgeway" / destination.name),
                       str(destination))


setup(ext_modules=[Extension("ridgeway._native", sources=[])], cmdclass={"build_ext": CMakeBuild})
