"""The trash of a backup that lacks a shard."""

import pytest
import ridgeway

from disaster import Disaster


def test_tree_whose_root_is_missing_keeps_its_removal_time(create_cluster, tmp_path):
    disaster = Disaster(create_cluster(node_count=5))
    disaster.client.remove_tree("/lost/plain")
    (expected,) = disaster.client.list_trash()
    disaster.lose_majority()
    disaster.cluster.run("backup", tmp_path / "backup", "--skip-unavailable")
    target = create_cluster(node_count=1)
    target.run("restore", tmp_path / "backup")
    (tree,) = ridgeway.Client(target.config_path, timeout=60).list_trash()
    assert tree.path == expected.path
    assert tree.removed_at_ns == pytest.approx(expected.removed_at_ns, abs=60e9)
