"""A cursor that follows each shard's last change outlives migrations and restarts."""

import ridgeway

from local_cluster import wait_until
from release_fixture import INCOMPRESSIBLE_LOCATIONS, has_snapshot

FILE_COUNT = 3000  # Their migration logs more than the 16 MiB that start a snapshot.


def test_cursor_survives_a_migration_and_a_restart_of_all_nodes(create_cluster):
    cluster = create_cluster(node_count=3)
    cluster.run("admin", "balancer", "off")
    cluster.run("changes", "enable")
    with ridgeway.Client(cluster.config_path, timeout=60) as client:
        client.mkdir("/data")
        for index in range(FILE_COUNT):
            client.create(f"/data/{index}", locations=INCOMPRESSIBLE_LOCATIONS)
        cursor = client.get_change_cursor()
        cluster.run("admin", "migrate", "/data", "--to", 2, "--timeout", 120)
        wait_until(lambda: all(has_snapshot(cluster, number, shard=2)
                               for number in cluster.get_node_numbers()),
                   "each replica of the destination has a snapshot")
        cluster.stop()
        cluster.start()
        client.create("/data/later")
        changes = client.read_changes(cursor, timeout=0).changes
    assert [change.path for change in changes] == ["/data/later"]
