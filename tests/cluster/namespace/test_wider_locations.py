"""A full node refuses an update to locations that take more memory."""

import errno
import itertools

import ridgeway

from local_cluster import wait_until
from node_processes import run_nodes
from test_moved_nodes import set_key

LOCATION_COUNT = 32
MEMORY_LIMIT_MIB = 16
FILE_COUNT = 64_000  # Their object ids alone take 15.6 MiB.


def fails_with_no_space(operation, *arguments, **options):
    try:
        operation(*arguments, **options)
    except OSError as error:
        if error.errno != errno.ENOSPC:
            raise
        return True
    return False


def test_update_to_wider_locations_is_refused_at_the_memory_limit(create_cluster):
    wide_locations = [(server, 2**64 // (server + 2)) for server in range(LOCATION_COUNT)]
    cluster = create_cluster(node_count=1)
    with ridgeway.Client(cluster.config_path, timeout=60) as client:
        client.create("/file", locations=[(server, 1) for server in range(LOCATION_COUNT)])
        client.create_many([(f"/wide-{index}", 0, wide_locations) for index in range(FILE_COUNT)])
    cluster.stop()
    set_key(cluster.get_node_directory(1) / "node.toml", "memory_limit_mib", MEMORY_LIMIT_MIB)
    with run_nodes(cluster, 1), ridgeway.Client(cluster.config_path, timeout=60) as client:
        indexes = itertools.count()
        wait_until(lambda: fails_with_no_space(client.create, f"/{next(indexes)}"),
                   "a create fails with no_space")
        assert fails_with_no_space(client.update, "/file", locations=wide_locations)
