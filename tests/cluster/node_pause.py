"""Pauses the nodes of a cluster, and interrupts the calls that then wait."""

import contextlib
import os
import signal
from pathlib import Path

from local_cluster import wait_until


@contextlib.contextmanager
def pause_nodes(cluster):
    pids = [cluster.get_node_pid(number) for number in cluster.get_node_numbers()]
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        wait_until(lambda: all(") T " in Path(f"/proc/{pid}/stat").read_text() for pid in pids),
                   "the nodes stop")
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


@contextlib.contextmanager
def schedule_signal_handler(handler, delay_s=0.3):
    """Calls `handler()` from a signal handler after `delay_s`."""
    previous_handler = signal.signal(signal.SIGALRM, lambda *_: handler())
    signal.setitimer(signal.ITIMER_REAL, delay_s)
    try:
        yield
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
        signal.signal(signal.SIGALRM, previous_handler)


def raise_timeout():
    raise TimeoutError
