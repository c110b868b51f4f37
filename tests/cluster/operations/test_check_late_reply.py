"""`admin check` gets the audit of a replica that it has already given up."""

import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

FILE_COUNT = 500_000  # Their audit takes most of a check's time.


def test_check_ignores_a_late_audit(create_cluster, tmp_path):
    cluster = create_cluster()
    cluster.run("admin", "balancer", "off")
    listing_path = tmp_path / "listing.csv"
    listing_path.write_text("path,size\n" + "".join(f"/{index},1\n" for index in range(FILE_COUNT)))
    cluster.run("import", listing_path)
    is_paused = threading.Event()

    def repeat_check():
        while not is_paused.is_set():
            result = cluster.run("admin", "check", "--timeout", 2, expected_status=None)
            assert result.returncode in (0, 1)

    pids = [cluster.get_node_pid(number) for number in (2, 3)]
    with ThreadPoolExecutor(4) as executor:
        checks = [executor.submit(repeat_check) for _ in range(4)]
        time.sleep(2)
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        is_paused.set()
        # The first node resumes after the timeout, while the comparison waits for the second.
        for pid, delay_s in zip(pids, (4, 2)):
            time.sleep(delay_s)
            os.kill(pid, signal.SIGCONT)
    for check in checks:
        check.result()
