# shellcheck shell=bash
# Runs the stages of a long check, and prints the result and the duration of each at the exit.

# shellcheck source=scripts/common.sh
source "$(dirname "${BASH_SOURCE[0]}")/common.sh"

mkdir -p build
stage_directory=$(mktemp -d "$PWD/build/stages-XXXXXX")
touch "$stage_directory"/{results,failures}
declare -A job_pids
job_log_path=

print_summary() {
  cat "$stage_directory/results"
  echo "Total: $SECONDS s"
  cat "$stage_directory/failures"
  rm -r "$stage_directory"
}
trap print_summary EXIT

# Usage: record_result NAME EXIT_STATUS DURATION_S
record_result() {
  local result=ok
  (($2 == 0)) || result=FAILED
  printf '%-6s %5d s  %s\n' "$result" "$3" "$1" >>"$stage_directory/results"
}

# Usage: run_stage NAME COMMAND...
# A failure of COMMAND does not stop later stages; see exit_if_stage_failed.
run_stage() {
  local start_s=$SECONDS status
  echo "== $1"
  # `COMMAND || status=$?` would turn errexit off inside a shell function.
  set +e
  (
    set -e
    "${@:2}"
  )
  status=$?
  set -e
  record_result "$1" "$status" $((SECONDS - start_s))
  # The logs of other jobs can follow this one, so the summary repeats its last lines.
  if ((status != 0)) && [[ -n $job_log_path ]]; then
    { echo "== Failure of $1"; tail -n 12 "$job_log_path" | cut -c -300; } >>"$stage_directory/failures"
  fi
}

exit_if_stage_failed() {
  ! grep -q '^FAILED' "$stage_directory/results" || exit 1
}

# Prints the numbers of the cores that this process may use, one on each line.
list_cores() {
  python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)), sep="\n")'
}

# Usage: start_job JOB --idle|--cores="CORE..." COMMAND...
# Runs COMMAND in the background, at idle priority or on those cores.
start_job() {
  (
    trap - INT QUIT # A background job ignores these signals, but tests send them to programs.
    pid=$BASHPID cores=${2#--cores=} job_log_path=$stage_directory/$1.log
    if [[ $2 == --idle ]]; then
      chrt --idle --pid 0 "$pid"
    else
      taskset --cpu-list --pid "${cores// /,}" "$pid" >/dev/null
    fi
    "${@:3}"
  ) >"$stage_directory/$1.log" 2>&1 &
  job_pids[$1]=$!
}

# Usage: wait_for_jobs JOB...
# Prints the output of each job once it has ended.
wait_for_jobs() {
  local job
  for job in "$@"; do
    wait "${job_pids[$job]}" || record_result "job $job" $? 0
    cat "$stage_directory/$job.log"
  done
}
