# shellcheck shell=bash
# Functions that the scripts share. Sourcing this file changes to the repository root.

cd "$(dirname "${BASH_SOURCE[0]}")/.." || exit 1

# Prints the paths of the memory limit files of this process's cgroups and their ancestors.
list_memory_limit_files() {
  local controllers cgroup
  while IFS=: read -r _ controllers cgroup; do
    cgroup+=/
    while [[ $cgroup == */* ]]; do
      cgroup=${cgroup%/*}
      printf '%s\n' "/sys/fs/cgroup/$controllers$cgroup"/memory.{max,limit_in_bytes}
    done
  done </proc/self/cgroup
}

# Prints the memory that this process may use, in MiB, honouring a cgroup limit.
get_memory_limit_mib() {
  local limit_mib limit_file limit_bytes
  limit_mib=$(awk '/^MemAvailable:/ { print int($2 / 1024) }' /proc/meminfo)
  for limit_file in $(list_memory_limit_files); do
    [[ -r $limit_file ]] || continue
    limit_bytes=$(<"$limit_file")
    if [[ $limit_bytes =~ ^[0-9]+$ ]] && ((limit_bytes / 1048576 < limit_mib)); then
      limit_mib=$((limit_bytes / 1048576))
    fi
  done
  echo "$limit_mib"
}

# Prints RIDGEWAY_JOBS if it is set, and otherwise one job for each core that has 1.5 GiB of memory.
get_job_count() {
  local core_count memory_job_count
  core_count=$(nproc)
  memory_job_count=$(($(get_memory_limit_mib) / 1536))
  ((memory_job_count > 0)) || memory_job_count=1
  echo "${RIDGEWAY_JOBS:-$((memory_job_count < core_count ? memory_job_count : core_count))}"
}

# Prints the number of pytest workers: one for two jobs, because each runs a cluster of three or more
# nodes. A worker takes whole test files, so more than 8 do not shorten the run.
get_pytest_worker_count() {
  local worker_count=$((($(get_job_count) + 1) / 2))
  echo $((worker_count < 8 ? worker_count : 8))
}

# Usage: build_preset PRESET [TARGET...]
# Every script configures a preset in the same way, so they can share its directory.
build_preset() {
  local preset=$1 python_executable
  shift
  python_executable=$(python3 -c 'import sys; print(sys.executable)')
  cmake --preset "$preset" --log-level=WARNING -DPython_EXECUTABLE="$python_executable"
  cmake --build --preset "$preset" --parallel "$(get_job_count)" --target "${@:-all}"
}

# Usage: run_ctest PRESET [CTEST_OPTION...]
run_ctest() {
  ctest --test-dir "build/$1" --output-on-failure --no-tests=error --progress --timeout 900 \
    --parallel "$(get_job_count)" "${@:2}"
}

# Runs pytest in the python3 on PATH, which the extension module is built for. If that is not Debian's
# and lacks pytest, xdist or fsspec, it borrows Debian's, which are pure Python.
run_pytest() {
  PYTHONPATH=$PWD/build/release/python${PYTHONPATH:+:$PYTHONPATH} python3 -c '
import sys
sys.path.append("/usr/lib/python3/dist-packages")
import pytest
sys.exit(pytest.main())' "$@"
}
