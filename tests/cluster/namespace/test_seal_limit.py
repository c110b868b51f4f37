"""Each seal is a partition, of which a shard has a limited number."""

import errno
from concurrent.futures import ThreadPoolExecutor

import pytest
import ridgeway
from expected_failure import convert_setup_assertions

MAX_PARTITION_COUNT = 3072


def try_seal_new_directory(client, path):
    client.mkdir(path)
    try:
        client.seal_tree(path)
    except OSError as error:
        assert error.errno == errno.ENOSPC
        return False
    return True


def test_seals_of_one_team_leave_partitions_for_others(create_cluster):
    cluster = create_cluster(node_count=1)
    with ridgeway.Client(cluster.config_path, timeout=60) as client:
        for team_path in ("/first", "/second"):
            client.mkdir(team_path)
            client.set_quota(team_path, entries=10_000)
        with ThreadPoolExecutor(16) as executor:
            list(executor.map(lambda index: try_seal_new_directory(client, f"/first/{index}"),
                              range(MAX_PARTITION_COUNT)))
        assert not try_seal_new_directory(client, "/first/version")
        assert try_seal_new_directory(client, "/second/version")
        # A second full team leaves partitions too.
        assert not all(try_seal_new_directory(client, f"/second/{index}") for index in range(200))
        assert try_seal_new_directory(client, "/without-quota")


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="all directories outside the quotas have one share of the partitions")
def test_seals_outside_all_quotas_leave_partitions_for_other_directories(create_cluster):
    cluster = create_cluster(node_count=1)
    with ridgeway.Client(cluster.config_path, timeout=60) as client:
        with convert_setup_assertions():
            client.mkdir("/first")
            client.mkdir("/second")
            with ThreadPoolExecutor(16) as executor:
                list(executor.map(lambda index: try_seal_new_directory(client, f"/first/{index}"),
                                  range(MAX_PARTITION_COUNT)))
            assert not try_seal_new_directory(client, "/first/version")
        assert try_seal_new_directory(client, "/second/version")
