"""Checks the documented promises on a cluster under faults.

Exits with 1 on a violation, and if a check lacks evidence.
"""

import argparse
import os
import shutil
import sys
import tempfile
from pathlib import Path

from .checking.catalog import CHECKS
from .recording.loaded_scenarios import LOADED_SCENARIOS, PREVIOUS_BUILD_VARIABLE
from .recording.scenario import record_histories
from .report import print_report

FAILING_STATUSES = {"VIOLATED", "INCONCLUSIVE"}
DEFAULT_SCENARIOS = ["core", "features"]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="tests/independent/run", description=__doc__)
    parser.add_argument("--scenario", choices=[*LOADED_SCENARIOS, "writers"],
                        help="run this scenario in place of the two default ones")
    parser.add_argument("--duration", type=float, default=120, metavar="SECONDS",
                        help="of the faults; each runs at least once (default: %(default)s)")
    parser.add_argument("--seed", type=int, default=0, help="selects the faults' nodes")
    parser.add_argument("--check", type=Path, metavar="DIRECTORY",
                        help="only check the history of an earlier run")
    parser.add_argument("--known-issue", choices=CHECKS, metavar="CHECK",
                        help="print a violation of this check, but do not fail for it")
    arguments = parser.parse_args()
    if arguments.check and not any(arguments.check.glob("*/*.jsonl")):
        parser.error(f"--check: {arguments.check} has no history")
    if arguments.scenario == "upgrade" and PREVIOUS_BUILD_VARIABLE not in os.environ:
        parser.error(f"--scenario upgrade needs {PREVIOUS_BUILD_VARIABLE}")
    return arguments


def has_failure(statuses: dict[str, str], known_issue: str | None) -> bool:
    return any(status in FAILING_STATUSES and (name, status) != (known_issue, "VIOLATED")
               for name, status in statuses.items())


def main() -> int:
    arguments = parse_arguments()
    if arguments.check:
        return int(has_failure(print_report(arguments.check), arguments.known_issue))
    directory = Path(tempfile.mkdtemp(prefix="ridgeway-promises-"))
    print(f"recording into {directory}", file=sys.stderr)
    scenarios = [arguments.scenario] if arguments.scenario else DEFAULT_SCENARIOS
    record_histories(directory, scenarios, arguments.duration, arguments.seed)
    if has_failure(print_report(directory), arguments.known_issue):
        print(f"the history, the logs and the disks remain in {directory}")
        return 1
    for cluster_directory in directory.glob("*/*cluster"):
        shutil.rmtree(cluster_directory)
    print(f"the history remains in {directory}")
    return 0


if __name__ == "__main__":
    sys.exit(main())
