"""Checks the documented promises on a cluster under faults.

Exits with 1 on a violation, and if a check lacks evidence.
"""

import argparse
import shutil
import sys
import tempfile
from pathlib import Path

from .recording.scenario import record_histories
from .report import print_report

FAILING_STATUSES = {"VIOLATED", "INCONCLUSIVE"}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="tests/independent/run", description=__doc__)
    parser.add_argument("--duration", type=float, default=120, metavar="SECONDS",
                        help="of the faults; each runs at least once (default: %(default)s)")
    parser.add_argument("--seed", type=int, default=0, help="selects the faults' nodes")
    parser.add_argument("--check", type=Path, metavar="DIRECTORY",
                        help="only check the history of an earlier run")
    arguments = parser.parse_args()
    if arguments.check and not any(arguments.check.glob("*/*.jsonl")):
        parser.error(f"--check: {arguments.check} has no history")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    if arguments.check:
        return int(bool(FAILING_STATUSES & print_report(arguments.check)))
    directory = Path(tempfile.mkdtemp(prefix="ridgeway-promises-"))
    print(f"recording into {directory}", file=sys.stderr)
    record_histories(directory, arguments.duration, arguments.seed)
    if FAILING_STATUSES & print_report(directory):
        print(f"the history, the logs and the disks remain in {directory}")
        return 1
    for cluster_directory in directory.glob("*/*cluster"):
        shutil.rmtree(cluster_directory)
    print(f"the history remains in {directory}")
    return 0


if __name__ == "__main__":
    sys.exit(main())
