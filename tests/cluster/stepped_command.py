"""Runs a command one send at a time, so that it cannot end before the test has stopped it."""

import os
import signal
import subprocess
import uuid
from typing import Any, Callable

from local_cluster import BUILD_DIRECTORY, LocalCluster, get_program_path

LIBRARY_PATH = BUILD_DIRECTORY / "tests" / "stop_after_send" / "libstop_after_send.so"


class SteppedCommand(subprocess.Popen[bytes]):
    """The command `ridgeway`, which stops after its first send."""

    def __init__(self, cluster: LocalCluster, *arguments: Any) -> None:
        self._stop_file = cluster.directory / f"stop-{uuid.uuid4()}"
        self._stop_file.touch()
        super().__init__(
            [get_program_path("ridgeway"), "--config", cluster.config_path, *arguments],
            env={**os.environ, "LD_PRELOAD": str(LIBRARY_PATH),
                 "RIDGEWAY_TEST_STOP_FILE": str(self._stop_file),
                 "ASAN_OPTIONS": "verify_asan_link_order=0"})

    def advance_until(self, predicate: Callable[[], Any]) -> None:
        """Returns with the process stopped. After a SIGCONT, it runs without further stops."""
        self._stop_file.touch()
        try:
            while True:
                state = os.waitid(os.P_PID, self.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
                assert state.si_code == os.CLD_STOPPED, f"{self.args} has ended with {state}"
                if predicate():
                    break
                self.send_signal(signal.SIGCONT)
        except BaseException:
            self.kill()
            raise
        finally:
            self._stop_file.unlink()
