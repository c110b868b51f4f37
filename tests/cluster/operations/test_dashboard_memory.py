"""The size of the dashboard's data does not follow the length of clients' paths."""

import json

import ridgeway

from http_pages import fetch_dashboard_data
from local_cluster import wait_until
from memory_workload import LONG_PATH

PATH_COUNT = 120


def test_long_paths_of_events_and_partitions_are_shortened(create_cluster):
    cluster = create_cluster(node_count=1)
    with ridgeway.Client(cluster.config_path, timeout=60) as client:
        for index in range(PATH_COUNT):
            client.mkdir(f"{LONG_PATH}/removed-{index}", parents=True)
            client.remove_tree(f"{LONG_PATH}/removed-{index}", permanent=True)
            client.mkdir(f"{LONG_PATH}/limited-{index}")
            client.set_quota(f"{LONG_PATH}/limited-{index}", entries=10)

    def fetch_complete_data():
        data = fetch_dashboard_data(cluster)
        removals = [event for event in data["events"] if event["kind"] == "tree_removed"]
        paths = {row["path"] for row in data["partitions"] if "/limited-" in row["path"]}
        return len(removals) == len(paths) == PATH_COUNT and (data, removals, paths)

    data, removals, paths = wait_until(fetch_complete_data, "all events and routes")
    assert max(len(json.dumps(row)) for row in data["events"]) < 1000
    assert sum(map(len, paths)) < 300_000  # Of 450,000.
    assert removals[-1]["description"].startswith('"/long/xxx')
    assert removals[-1]["description"].endswith(f'/removed-{PATH_COUNT - 1}" permanently')
    assert len({path.rsplit("/", 1)[0] for path in paths}) == 2  # Whole, and shortened.
    assert LONG_PATH in cluster.run("admin", "events", "--kind", "tree_removed").stdout
