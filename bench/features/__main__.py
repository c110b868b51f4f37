"""Runs the selected sections, each on a new cluster, and prints one Markdown table for each."""

import argparse
import os
import signal

from .calls import time_calls
from .cluster import start_cluster
from .recovery import time_recovery
from .renames import time_renames
from .transfers import time_transfers

# The function and the node count of each section. On 3 nodes, every node holds every entry.
SECTIONS = {
    "calls": (time_calls, 12),
    "renames": (time_renames, 12),
    "transfers": (time_transfers, 12),
    "recovery": (time_recovery, 3),
}


def main() -> None:
    parser = argparse.ArgumentParser(prog="time-features", description=__doc__)
    parser.add_argument("--section", action="append", choices=SECTIONS, help="default: all")
    parser.add_argument("--entries", type=int, default=1_000_000, help="the size of large inputs")
    parser.add_argument("--base-port", type=int, default=7400)
    arguments = parser.parse_args()
    if arguments.entries < 10_000:
        parser.error(f"--entries is {arguments.entries}, and must be at least 10000")
    # Like Ctrl-C, this raises an exception, which stops the cluster.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    for section in arguments.section or SECTIONS:
        time_section, node_count = SECTIONS[section]
        print(f"\n## {section}\n")
        with start_cluster(node_count, arguments.base_port) as cluster:
            for index, row in enumerate(time_section(cluster, arguments.entries)):
                print("|", " | ".join(row), "|", flush=True)
                if index == 0:
                    print("| --- " * len(row) + "|")
        print(f"\n{node_count} nodes; load average {os.getloadavg()[0]:.0f}")


main()
