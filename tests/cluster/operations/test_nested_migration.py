"""`admin migrate` moves the whole subtree of a directory."""

from local_cluster import wait_until


def test_nested_partitions_follow_and_siblings_stay(create_cluster):
    cluster = create_cluster()
    cluster.run("admin", "balancer", "off")
    paths = ["/data/a", "/data/a/deep", "/data/b", "/data-old", "/data2"]
    for path in paths:
        cluster.run("mkdir", "-p", path)
        cluster.run("admin", "split", path, "--fragments", 3)
    cluster.run("admin", "migrate", "/data", "--to", 2)
    wait_until(lambda: [set(cluster.run_json("route", path)["fragment_shards"]) for path in paths]
               == [{2}] * 3 + [{1, 2, 3}] * 2, "the routes show the migration", timeout_s=20)
