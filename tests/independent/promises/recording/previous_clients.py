"""Runs recorded clients with whichever `ridgeway` package is first on PYTHONPATH.

Usage: python3 -m promises.recording.previous_clients SCENARIO_DIRECTORY
"""

import sys
from functools import partial
from pathlib import Path

from ..history import DEFAULT_TIMEOUT_S
from .cluster import Cluster
from .context import Context
from .flat_workloads import FLAT_DIRECTORIES, run_file_writer, run_rename_reader, run_scanner
from .tree_workload import run_tree_client
from .workers import SHORT_TIMEOUT_S, run_threads

if __name__ == "__main__":
    directory = Path(sys.argv[1])
    run_threads(Context(directory, Cluster(directory / "cluster", 0), []), [
        partial(run_tree_client, timeout_s=DEFAULT_TIMEOUT_S),
        partial(run_tree_client, timeout_s=SHORT_TIMEOUT_S), run_rename_reader, run_scanner,
        partial(run_file_writer, workload="previous_release", source_directory=FLAT_DIRECTORIES[0],
                destination_directory=FLAT_DIRECTORIES[1], interval_s=0.02)])
