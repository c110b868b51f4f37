"""Runs each guide that mounts from its first block to its last, as a user would."""

import os
import shlex
import sys

import pytest
from test_mount import run_in_namespaces

from documentation import Page
from local_cluster import REPOSITORY_ROOT


@pytest.fixture
def guide_cluster(create_cluster):
    return create_cluster()


def run_guide(name, cluster, first_commands=()):
    """Runs in the parent of the cluster's directory, which stands for the repository's root."""
    working_directory = cluster.directory.parent
    (working_directory / "examples").symlink_to(REPOSITORY_ROOT / "examples")
    commands = [f"export PYTHONPATH={shlex.quote(os.pathsep.join(sys.path))} SOURCE=source\n",
                f'python3() {{ {shlex.quote(sys.executable)} "$@"; }}\n', *first_commands]
    for block in Page(f"docs/guides/{name}.md").get_blocks():
        if block.language == "python":
            commands.append(f"python3 -c {shlex.quote(block.code)}\n")
        elif block.language in ("sh", "bash"):
            commands.append(block.code.replace(":7000", f":{cluster.base_port}"))
    # -e ignores the failure of a command before "&&".
    return run_in_namespaces(cluster, working_directory, "(exit $?)\n".join(commands))


def test_publish_a_dataset(guide_cluster):
    output = run_guide("publish-a-dataset", guide_cluster)
    assert output.count("'part-0.csv'") == output.count("'part-1.csv'") == 1
    assert "freed 1 objects" in output and output.endswith("hello,1\nworld,2\n")
    assert guide_cluster.run("ls", "--sort", "/datasets/speech").stdout.split() == ["latest", "v2"]


def test_write_checkpoints(guide_cluster):
    assert "resuming from step-00000400" in run_guide("write-checkpoints", guide_cluster)
    assert sorted(guide_cluster.run("find", "/runs/a", "--type", "f").stdout.split()) == [
        f"/runs/a/step-{step:08}/rank-{rank}.pt" for step in (300, 400) for rank in range(4)]


def test_mount_for_jobs(guide_cluster):
    run_guide("mount-for-jobs", guide_cluster)
    assert guide_cluster.run_json("lookup", "/teams/vision/notes.txt")["size"] == len("lr=3e-4\n")


def test_migrate(guide_cluster):
    source = guide_cluster.directory.parent / "source"
    (source / "a b").mkdir(parents=True)
    (source / "a b" / "first").write_text("data")
    (source / "line\nbreak").write_text("other data")
    (source / "second").hardlink_to(source / "a b" / "first")
    (source / "link").symlink_to("a b")
    # The guide links to this procedure, and compares both copies with the source.
    run_guide("migrate", guide_cluster, Page("docs/command-line.md").get_code("bash"))
    for root in ("/copied", "/imported"):
        assert len(guide_cluster.export_entries(root)) == 5
