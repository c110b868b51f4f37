"""The peak resident size of a node stays within its memory limit.

RIDGEWAY_MEMORY_TEST_SECONDS and RIDGEWAY_MEMORY_TEST_SEED vary the random test.
"""

import asyncio
import collections
import concurrent.futures
import os
import random
import re
import signal
import time

import ridgeway

from local_cluster import wait_until
from memory_workload import FILES_PER_DIRECTORY, LONG_PATH, MemoryWorkload, is_no_space
from release_fixture import INCOMPRESSIBLE_LOCATIONS, has_snapshot
from test_wide_directory_memory import read_memory_mib

MEMORY_LIMIT_MIB = 128
MAX_RENAME_GROWTH_MIB = 25
THREAD_COUNT = 4
DURATION_S = float(os.environ.get("RIDGEWAY_MEMORY_TEST_SECONDS", 20))
SEED = int(os.environ.get("RIDGEWAY_MEMORY_TEST_SEED", 1))


def check_peak_sizes(cluster, description):
    peaks_mib = [round(read_memory_mib(cluster.get_node_pid(number), "VmHWM"), 1)
                 for number in cluster.get_node_numbers()]
    print(f"{time.strftime('%T')} peak MiB after {description}: {peaks_mib}")
    assert max(peaks_mib) <= MEMORY_LIMIT_MIB


def fill_cluster(cluster, directories):
    cluster.run("admin", "balancer", "off")
    with ridgeway.Client(cluster.config_path, timeout=60) as client:
        for shard in cluster.get_node_numbers():
            client.mkdir(f"/shard-{shard}")
            cluster.run("admin", "migrate", f"/shard-{shard}", "--to", shard)
        client.mkdir(LONG_PATH, parents=True)
        client.mkdir("/fragments")
        cluster.run("admin", "split", "/fragments", "--fragments", 64)
        workload = MemoryWorkload(cluster, client, directories, SEED)
        client.rename(workload.create_wide_files(), "/wide")
        # The buffers of a load are freed within 2 s, and the second pass fills their memory.
        for pause_s in (2, 0):
            try:
                while True:
                    workload.create_directory()
            except OSError as error:
                assert is_no_space(error)
            time.sleep(pause_s)


def run_workload(cluster, directories, seed, deadline):
    counts = collections.Counter()
    with ridgeway.Client(cluster.config_path, timeout=3) as client:
        workload = MemoryWorkload(cluster, client, directories, seed)
        while time.monotonic() < deadline:
            counts[workload.run_random_operation()] += 1
    return counts


def inject_faults(cluster, deadline):
    generator = random.Random(SEED)
    while time.monotonic() < deadline:
        for fault in generator.sample(["pause", "restart", "full restart"], 3):
            time.sleep(generator.uniform(2, 6))
            number = generator.choice(cluster.get_node_numbers())
            check_peak_sizes(cluster, f"the operations before a {fault} (node {number})")
            if fault == "pause":
                os.kill(cluster.get_node_pid(number), signal.SIGSTOP)
                time.sleep(generator.uniform(1, 4))
                os.kill(cluster.get_node_pid(number), signal.SIGCONT)
            elif fault == "restart":
                cluster.stop_nodes(number)
                time.sleep(generator.uniform(0, 3))
            else:
                cluster.kill_all_nodes()
            cluster.start()


def start_cluster(create_cluster, node_count):
    cluster = create_cluster(node_count=node_count, start=False)
    cluster.run("cluster", "start", "--directory", cluster.directory, "--nodes", cluster.node_count,
                "--base-port", cluster.base_port, "--memory-limit-mib", MEMORY_LIMIT_MIB)
    return cluster


def test_failing_renames_with_long_paths(create_cluster):
    cluster = start_cluster(create_cluster, node_count=3)
    cluster.run("admin", "balancer", "off")
    for shard in (1, 2):
        cluster.run("mkdir", "-p", f"/shard-{shard}{LONG_PATH}")
        cluster.run("admin", "migrate", f"/shard-{shard}", "--to", shard)

    async def rename_missing_files():
        async with ridgeway.AsyncClient(cluster.config_path, timeout=60) as client:
            for _ in range(3):
                results = await asyncio.gather(*(
                    client.rename(f"/shard-1{LONG_PATH}/{index}", f"/shard-2{LONG_PATH}/{index}")
                    for index in range(128)), return_exceptions=True)
                assert {type(result) for result in results} == {FileNotFoundError}

    async def run_clients():
        await asyncio.gather(*(rename_missing_files() for _ in range(48)))

    pids = [cluster.get_node_pid(number) for number in cluster.get_node_numbers()]
    initial_mib = max(read_memory_mib(pid, "VmHWM") for pid in pids)
    asyncio.run(run_clients())
    growth_mib = max(read_memory_mib(pid, "VmHWM") for pid in pids) - initial_mib
    print(f"growth: {growth_mib} MiB")
    assert growth_mib < MAX_RENAME_GROWTH_MIB


def test_random_operations_on_full_nodes(create_cluster):
    cluster = start_cluster(create_cluster, node_count=4)
    directories = []
    fill_cluster(cluster, directories)
    check_peak_sizes(cluster, f"the creation of {len(directories)} directories")
    deadline = time.monotonic() + DURATION_S
    with concurrent.futures.ThreadPoolExecutor(THREAD_COUNT) as executor:
        futures = [executor.submit(run_workload, cluster, directories, f"{SEED}-{index}", deadline)
                   for index in range(THREAD_COUNT)]
        inject_faults(cluster, deadline)
        print(sum((future.result() for future in futures), collections.Counter()))
    check_peak_sizes(cluster, "the last operation")


def fill_shards_without_node_3(cluster, create_files):
    cluster.run("admin", "balancer", "off")
    with ridgeway.Client(cluster.config_path, timeout=60) as client:
        for shard in cluster.get_node_numbers():
            client.mkdir(f"/shard-{shard}")
            cluster.run("admin", "migrate", f"/shard-{shard}", "--to", shard)
        cluster.stop_nodes(3)
        create_files(MemoryWorkload(cluster, client, [], SEED))
    config_path = cluster.get_node_directory(3) / "node.toml"
    settings = re.sub(r"memory_limit_mib.*\n", "", config_path.read_text())
    config_path.write_text(f"memory_limit_mib = {MEMORY_LIMIT_MIB}\n{settings}")


def check_peak_size_of_outgrown_node(cluster, description):
    cluster.run("cluster", "start", "--directory", cluster.directory, "--timeout", 1,
                expected_status=None)
    wait_until(lambda: any("for lack of memory" in warning
                           for warning in cluster.get_status()["warnings"]), description)
    time.sleep(4)  # The follower resumes a few times, as its buffers are freed.
    peak_mib = read_memory_mib(cluster.get_node_pid(3), "VmHWM")
    print(f"peak MiB after {description}: {peak_mib}")
    assert peak_mib <= MEMORY_LIMIT_MIB
    cluster.stop_nodes(3)


def test_outgrown_follower(create_cluster):
    def create_files(workload):
        for _ in range(300):
            workload.create_directory()

    cluster = create_cluster(node_count=3)
    fill_shards_without_node_3(cluster, create_files)
    for description in ("the catch-up", "the replay"):
        check_peak_size_of_outgrown_node(cluster, description)


def test_outgrown_follower_receives_a_snapshot_beside_logs(create_cluster):
    def create_files(workload):
        workload.choose_shard = lambda: 1
        for _ in range(110):
            workload.create_directory()
        while not (has_snapshot(cluster, 1, shard=1) and has_snapshot(cluster, 2, shard=1)):
            workload.update_random_files()
        workload.choose_shard = lambda: workload.random.choice([2, 3])
        for _ in range(200):
            workload.create_directory()

    cluster = create_cluster(node_count=3)
    fill_shards_without_node_3(cluster, create_files)
    check_peak_size_of_outgrown_node(cluster, "the catch-up")


def set_memory_limit(cluster, limit_mib):
    config_path = cluster.get_node_directory(1) / "node.toml"
    settings = re.sub(r"memory_limit_mib.*\n", "", config_path.read_text())
    config_path.write_text(f"memory_limit_mib = {limit_mib}\n{settings}")


def test_restart_with_a_limit_below_the_snapshots_is_refused(create_cluster):
    cluster = create_cluster(node_count=1)
    snapshot_path = cluster.get_node_directory(1) / "data" / "snapshot-1"
    with ridgeway.Client(cluster.config_path, timeout=60) as client:
        client.mkdir("/shard-1")
        workload = MemoryWorkload(cluster, client, [], SEED)
        for _ in range(200):
            workload.create_files(FILES_PER_DIRECTORY, workload.generate_locations(48))
        # A bulk load defers the snapshot. These updates fill the log without adding to the state.
        client.create("/updated")
        update_count = 0
        while not snapshot_path.exists() or snapshot_path.stat().st_size < 100 << 20:
            assert update_count < 50_000, "the node has written no large snapshot"
            client.update("/updated", locations=INCOMPRESSIBLE_LOCATIONS)
            update_count += 1
    usage = cluster.run_json("du", "/")
    cluster.stop_nodes(1)
    for low_limit_mib in (16, MEMORY_LIMIT_MIB):
        set_memory_limit(cluster, low_limit_mib)
        result = cluster.run("cluster", "start", "--directory", cluster.directory,
                             expected_status=None)
        assert result.returncode != 0
        limit_mib = int(re.search(r"too low to load .* set it to at least (\d+)", result.stderr)[1])
        assert limit_mib > MEMORY_LIMIT_MIB
    set_memory_limit(cluster, 2 * limit_mib)  # The log has further entries.
    cluster.start()
    assert cluster.run_json("du", "/") == usage
