"""`find --server` and `du`, which the shards evaluate, over many pages and fragments."""

from __future__ import annotations

import json

from local_cluster import LocalCluster


def test_filtered_scans_visit_each_entry_once(cluster: LocalCluster, directory: str) -> None:
    sizes = {f"{directory}/{index % 3}/{index % 7}/{index}": index for index in range(60000)}
    sizes |= {f"{directory}/flat-{index}": index for index in range(20000)}
    lines = [json.dumps({"path": path, "size": size,
                         "locations": [{"server": 1000, "object": 1},
                                       {"server": size % 101, "object": 2}]})
             for path, size in sizes.items()]
    cluster.run("import", "-", stdin="\n".join(lines).encode())
    cluster.run("admin", "split", directory, "--fragments", 3)

    found_paths = cluster.run("find", directory, "--server", 17).stdout.splitlines()
    assert sorted(found_paths) == sorted(path for path, size in sizes.items() if size % 101 == 17)
    assert cluster.run_json("du", directory) == {
        "size_bytes": sum(sizes.values()), "file_count": len(sizes), "directory_count": 3 + 3 * 7}
