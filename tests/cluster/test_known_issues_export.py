"""An export writes nothing before its first entry."""

import signal
import subprocess

import pytest

from expected_failure import convert_setup_assertions
from local_cluster import get_program_path
from node_pause import pause_nodes


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an empty input looks complete")
def test_import_refuses_an_export_that_was_killed_before_its_first_entry(create_cluster):
    with convert_setup_assertions():
        cluster = create_cluster(node_count=1)
        cluster.run("create", "/file")
        command = [get_program_path("ridgeway"), "--config", cluster.config_path,
                   "--timeout", "300", "export", "/"]
        with pause_nodes(cluster), subprocess.Popen(command, stdout=subprocess.PIPE) as process:
            with pytest.raises(subprocess.TimeoutExpired):
                process.wait(timeout=1)
            process.kill()
            output, _ = process.communicate()
        assert process.returncode == -signal.SIGKILL
        status = cluster.run("import", "-", stdin=output, expected_status=None).returncode
        assert status in (0, 1)

    assert status == 1
