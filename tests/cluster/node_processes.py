"""Runs chosen nodes of a LocalCluster, which `cluster start` cannot do."""

import contextlib
import subprocess

from local_cluster import get_program_path


@contextlib.contextmanager
def run_nodes(cluster, *node_numbers):
    """Yields the processes of the nodes, which must be down, and kills them afterwards."""
    with contextlib.ExitStack() as stack:
        processes = []
        for number in node_numbers:
            node_directory = cluster.get_node_directory(number)
            log_file = stack.enter_context(open(node_directory / "ridgewayd.log", "ab"))
            processes.append(stack.enter_context(subprocess.Popen(
                [get_program_path("ridgewayd"), "--config", node_directory / "node.toml"],
                stderr=log_file)))
            stack.callback(processes[-1].kill)
        yield processes
