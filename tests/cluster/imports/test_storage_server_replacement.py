"""The procedure for a failed storage server, beside deletes, renames and a collector."""

import json

import pytest
import ridgeway

from local_cluster import run_program
from test_garbage import drain_garbage

FILE_COUNT = 10


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster(node_count=1)
    cluster.run("garbage", "enable", "--delay", 0)
    return cluster


@pytest.fixture
def client(cluster):
    """The file /team/N/file has the object N on server 17, and 100 + N on server 18."""
    with ridgeway.Client(cluster.config_path, timeout=60) as opened_client:
        for number in range(FILE_COUNT):
            opened_client.mkdir(f"/team/{number}", parents=True)
            opened_client.create(f"/team/{number}/file", 1, [(17, number), (18, 100 + number)])
        yield opened_client


def plan_relocation(cluster):
    return [{"path": entry["path"], "version": entry["version"],
             "locations": [[901, 200 + entry["locations"][0]["object"]], entry["locations"][1]]}
            for entry in cluster.run_json("find", "/team", "--server", 17)]


def import_lines(config_path, lines, **options):
    return run_program("ridgeway", "--config", config_path, "--timeout", 60, "import", "-",
                       "--update", "--keep-going",
                       stdin="".join(json.dumps(line) + "\n" for line in lines).encode(), **options)


@pytest.mark.parametrize("has_admin_role", [False, True])
@pytest.mark.parametrize("change", ["collect", "delete", "trash", "rename"])
def test_changed_file_stops_no_other_and_leaks_nothing(cluster, client, tmp_path, change,
                                                       has_admin_role):
    config_path = (cluster.config_path if has_admin_role
                   else cluster.issue_config(tmp_path, "owner", "--write", "/team"))
    lines = plan_relocation(cluster)
    if change == "trash":
        client.remove_tree("/team/0")
    elif change == "rename":
        client.rename("/team/0", "/team/renamed")
    else:
        client.delete("/team/0/file")
    delivered = drain_garbage(cluster, client) if change == "collect" else []
    assert "1 line was not imported" in import_lines(config_path, lines, expected_status=1).stderr
    remaining_lines = plan_relocation(cluster)
    assert len(remaining_lines) == (change in ("trash", "rename"))
    if remaining_lines:
        import_lines(config_path, remaining_lines)
    assert plan_relocation(cluster) == []
    assert sorted(delivered + drain_garbage(cluster, client)) == [
        *range(FILE_COUNT), *([] if remaining_lines else [100])]


@pytest.mark.parametrize("has_admin_role", [False, True])
@pytest.mark.parametrize("is_trashed", [False, True])
def test_line_with_a_version_adds_no_freed_or_trashed_location(cluster, client, tmp_path,
                                                               is_trashed, has_admin_role):
    config_path = (cluster.config_path if has_admin_role
                   else cluster.issue_config(tmp_path, "owner", "--write", "/team"))
    client.mkdir("/team/former")
    client.create("/team/former/file", 1, [(901, 200)])
    client.remove_tree("/team/former", permanent=not is_trashed)
    assert drain_garbage(cluster, client) == ([] if is_trashed else [200])
    result = import_lines(config_path, plan_relocation(cluster), expected_status=1)
    assert "adds the location 901:200" in result.stderr
    assert [line["path"] for line in plan_relocation(cluster)] == ["/team/0/file"]
