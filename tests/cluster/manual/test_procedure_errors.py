"""Each shell procedure of the manual, as printed, stops at its first error and reports it."""

import re
import subprocess

import pytest

from documentation import Page, list_manual_paths

# The blocks of these pages and sections list independent commands.
EXAMPLE_LISTS = {"benchmark.md", "testing.md", "verify.md", "balancer.md", "clients.md",
                 "operations.md#Rotate keys"}

# No program is found, so each call goes to the handler, which counts it in the file `calls`.
PROGRAM_MOCKS = """
PATH=$PWD
command_not_found_handle() {
  echo "$1" >> calls
  mapfile calls < calls
  (( ${#calls[@]} != FAILING_CALL_NUMBER ))
}
"""


def run_with_mocks(code, working_directory, failing_call_number):
    """Returns the exit status of `code`, and the number of programs that it has called."""
    calls_path = working_directory / "calls"
    calls_path.write_text("")
    # A command name with a slash bypasses the handler.
    code = re.sub(r"^ *[\w.-]*/[\w./-]*", "program", code, flags=re.M)
    script = f"FAILING_CALL_NUMBER={failing_call_number}{PROGRAM_MOCKS}{code}"
    status = subprocess.run(["bash", "-c", script], cwd=working_directory, timeout=60).returncode
    return status, len(calls_path.read_text().splitlines())


def find_ignored_failures(code, working_directory):
    """Returns the numbers of the calls after whose failure `code` continues or exits with 0."""
    status, call_count = run_with_mocks(code, working_directory, failing_call_number=0)
    assert status == 0 and call_count > 0, code
    return [number for number in range(1, call_count + 1)
            if run_with_mocks(code, working_directory, number) != (1, number)]


@pytest.mark.parametrize("code", [
    pytest.param(block.code, id=f"{path.name}#{block.heading}")
    for path in list_manual_paths() for block in Page(path).get_blocks()
    if block.language in ("sh", "bash") and not block.code.startswith("scripts/demo")
    and EXAMPLE_LISTS.isdisjoint([path.name, f"{path.name}#{block.heading}"])])
def test_procedure_stops_at_its_first_error(code, tmp_path):
    assert find_ignored_failures(code, tmp_path) == [], "join the commands with &&, and use no pipe"


def test_ignored_failures_are_detected(tmp_path):
    assert find_ignored_failures("first &&\nscripts/second\nthird", tmp_path) == [1, 2]
    assert find_ignored_failures("first | { read -r line; second; }", tmp_path) == [1]
