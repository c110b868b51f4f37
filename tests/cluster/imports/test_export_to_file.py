"""An export that is killed before its first entry does not pass for that of an empty directory."""

import signal
import subprocess

import pytest

from local_cluster import get_program_path, wait_until
from node_pause import pause_nodes


def start_export(cluster, path, output_path):
    with open(output_path, "wb") as output:
        return subprocess.Popen([get_program_path("ridgeway"), "--config", cluster.config_path,
                                 "--timeout", "300", "export", path], stdout=output)


def test_import_refuses_the_file_of_an_export_killed_before_its_first_entry(create_cluster,
                                                                            tmp_path):
    cluster = create_cluster(node_count=1)
    output_path = tmp_path / "export.jsonl"
    with pause_nodes(cluster), start_export(cluster, "/", output_path) as process:
        try:
            wait_until(lambda: output_path.stat().st_size, "the export has started")
        finally:
            process.kill()
    cluster.run("import", output_path, expected_status=1)


def test_import_refuses_an_export_that_was_killed_before_its_first_entry(create_cluster):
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
    cluster.run("import", "-", stdin=output, expected_status=1)


@pytest.mark.parametrize("options", [[], ["--update", "--keep-going"], ["--dry-run"]])
def test_empty_input_needs_allow_empty(cluster, options):
    for text in (b"", b"\n", b"\xef\xbb\xbf\r\n"):
        result = cluster.run("import", "-", *options, stdin=text, expected_status=1)
        assert "--allow-empty" in result.stderr
        cluster.run("import", "-", "--allow-empty", *options, stdin=text)
    cluster.run("import", "-", *options, stdin=b"path,size\n")


def test_file_has_the_same_bytes_as_a_pipe(cluster, directory, tmp_path):
    cluster.run("mkdir", f"{directory}/empty")
    for path, status in ((directory, 0), (f"{directory}/empty", 0), (f"{directory}/missing", 1)):
        assert start_export(cluster, path, tmp_path / "export").wait() == status
        expected_text = cluster.run("export", path, expected_status=status).stdout
        assert (tmp_path / "export").read_text() == expected_text
