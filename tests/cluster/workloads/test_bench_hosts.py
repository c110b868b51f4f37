"""The steps of a benchmark on several machines, with a network namespace for each host."""

import concurrent.futures
import contextlib
import json
import os
import select
import signal
import subprocess
import tarfile

import pytest

from local_cluster import BUILD_DIRECTORY, REPOSITORY_ROOT

SERVERS = ["192.0.2.1", "192.0.2.2", "192.0.2.3"]
GENERATORS = ["192.0.2.4", "192.0.2.5"]
ENTRY_COUNT = 5000
NEEDS_LATER_START = "too late for --start-time"


def run_checked(*command):
    process = subprocess.run(list(map(str, command)), capture_output=True, text=True, timeout=300)
    assert process.returncode == 0, process.stdout + process.stderr
    return process.stdout


@contextlib.contextmanager
def open_network_namespace():
    """Yields the id of a process in a new namespace."""
    with subprocess.Popen(["unshare", "--net", "sh", "-c", "echo ready && exec cat"],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        if not process.stdout.readline():
            pytest.skip("cannot create a network namespace")
        yield process.pid


def enter_network(pid):
    return ["nsenter", "--net", "--target", str(pid)]


class Hosts:
    def __init__(self, directory, pids):
        self.directory, self._pids = directory, pids

    def enter_host(self, host):
        return enter_network(self._pids[host])

    def run_step_on(self, host, *arguments):
        return subprocess.run(
            [*self.enter_host(host), self.directory / "bundle/run-step", "--directory",
             self.directory / host, *(str(item).replace("HOST", host) for item in arguments)],
            capture_output=True, text=True, timeout=300)

    def try_step(self, *arguments):
        with concurrent.futures.ThreadPoolExecutor(len(self._pids)) as executor:
            return list(executor.map(lambda host: self.run_step_on(host, *arguments), self._pids))

    def run_step(self, *arguments):
        processes = self.try_step(*arguments)
        assert [process.stderr for process in processes if process.returncode] == []
        return "".join(process.stdout for process in processes)

    def run_timed_step(self, step, *arguments):
        """Returns the name of the run. A slow host needs a longer --start-delay."""
        for delay_s in (2, 10, 60):
            name = f"{step}-{delay_s}"
            errors = [process.stderr for process
                      in self.try_step(step, name, "--start-delay", delay_s, *arguments)
                      if process.returncode]
            if not any(NEEDS_LATER_START in error for error in errors):
                break
            for path in self.directory.glob(f"*/records/{name}.result"):
                path.unlink()
        assert errors == []
        return name

    def kill_nodes(self):
        for path in self.directory.glob("*/nodes/node-*/ridgewayd.pid"):
            descriptor = os.pidfd_open(int(path.read_text()))
            signal.pidfd_send_signal(descriptor, signal.SIGKILL)
            select.select([descriptor], [], [])
            os.close(descriptor)


@pytest.fixture(scope="module")
def hosts(tmp_path_factory):
    directory = tmp_path_factory.mktemp("hosts")
    with contextlib.ExitStack() as stack:
        switch = enter_network(stack.enter_context(open_network_namespace()))
        run_checked(*switch, "ip", "link", "add", "switch", "up", "type", "bridge")
        pids = {}
        for index, address in enumerate(SERVERS + GENERATORS):
            pids[address] = stack.enter_context(open_network_namespace())
            run_checked(*switch, "ip", "link", "add", f"port{index}", "up", "master", "switch",
                        "type", "veth", "peer", "name", "eth0", "netns", pids[address])
            run_checked(*enter_network(pids[address]), "sh", "-ec", "ip link set lo up; "
                        f"ip address add {address}/24 dev eth0; ip link set eth0 up")
        run_checked(REPOSITORY_ROOT / "scripts/bundle-benchmark", BUILD_DIRECTORY,
                    directory / "bundle")
        all_hosts = Hosts(directory, pids)
        stack.callback(all_hosts.run_step, "stop")
        all_hosts.run_step("prepare", "--host", "HOST", "--servers", ",".join(SERVERS),
                           "--generators", ",".join(GENERATORS))
        all_hosts.run_step("start", "--domains", 3, "--", "--threads", 1)
        assert "up_nodes=3 " in all_hosts.run_step("wait")
        yield all_hosts


def test_summary_covers_the_load_and_the_runs_of_all_hosts(hosts):
    early_wait = hosts.run_step_on(GENERATORS[0], "wait", "--entries", ENTRY_COUNT, "--timeout", 1)
    assert early_wait.returncode == 1
    hosts.run_step("load", "--entries", ENTRY_COUNT)
    hosts.run_step("wait", "--entries", ENTRY_COUNT)
    hosts.run_timed_step("echo", "--rate", 500, "--duration", 1)
    name = hosts.run_timed_step("run", "--rate", 500, "--duration", 2, "--entries", ENTRY_COUNT,
                                "--workload", "create", "--", "--clients", 10, "--timeout", 60)
    results = hosts.directory / "results"
    hosts.run_step("collect", results / "HOST")
    summarize = ["summarize", results, "--report-directory", results]
    summary = run_checked(hosts.directory / "bundle/run-step", *summarize)
    assert f"load: {ENTRY_COUNT} entries" in summary
    assert "0 failed, 0 wrong, 0 unverified" in summary
    assert "with the echo's allowance" in summary
    assert "3 servers: busy cores" in summary and "2 generators: busy cores" in summary
    report = json.loads((results / f"{name}.json").read_text())
    assert report["generator"]["machines"] == 2 and report["write"]["count"] > 500

    repetition = hosts.run_step_on(GENERATORS[0], "echo", name, "--rate", 500)
    assert repetition.returncode == 1 and "already had a run named" in repetition.stderr

    next((results / GENERATORS[1]).iterdir()).unlink()
    incomplete = hosts.run_step_on(GENERATORS[0], *summarize)
    assert incomplete.returncode == 1 and "the run had 2 generators" in incomplete.stdout


def test_ledger_survives_a_crash_of_all_nodes_and_detects_a_lost_write(hosts):
    hosts.run_step("record", "outage", "--duration", 0.3)
    hosts.kill_nodes()
    hosts.run_step("start")
    assert hosts.run_step("verify", "outage").count(" 0 mismatches") == len(GENERATORS)

    with (hosts.directory / GENERATORS[0] / "outage.ledger").open("a") as ledger:
        print(json.dumps({"name": "lost", "states": [["/lost", 1]], "error": None}), file=ledger)
    process = hosts.run_step_on(GENERATORS[0], "verify", "outage")
    assert process.returncode == 1 and " 1 mismatches" in process.stdout


def test_ledger_reports_the_error_of_a_failed_write(hosts):
    host = GENERATORS[0]
    client = [*hosts.enter_host(host), BUILD_DIRECTORY / "bin/ridgeway", "--config",
              hosts.directory / host / "client.toml"]
    root = "/benchmark-ledgers/quota"
    run_checked(*client, "mkdir", "--parents", root)
    run_checked(*client, "quota", "set", root, "--entries", 20)
    process = hosts.run_step_on(host, "record", "quota", "--duration", 2)
    assert process.returncode == 0 and "failed write:" in process.stderr
    hosts.run_step_on(host, "collect", hosts.directory / "quota")
    with tarfile.open(next((hosts.directory / "quota").iterdir())) as archive:
        failure = json.loads(archive.extractfile("quota.failures.jsonl").readline())
    assert "reached its quota" in failure["error"] and failure["new"][0].startswith(root)
