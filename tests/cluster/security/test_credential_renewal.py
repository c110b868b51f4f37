"""A running client takes renewed credentials from its file, and no unusable ones."""

import asyncio
import concurrent.futures
import contextlib
import multiprocessing
import os
import shutil
import signal
import threading
import time

import pytest
import ridgeway
from ridgeway.fsspec import RidgewayFileSystem

from local_cluster import get_clock_environment, wait_until

MAX_CHECK_INTERVAL_S = 10
DEFAULT_LIFETIME_S = 3650 * 86400


class Job:
    """The client configuration and the credentials file of one job."""

    def __init__(self, cluster, output_directory, directory, settings=""):
        self.cluster = cluster
        self.directory = directory
        self.credentials_path = output_directory / "job.pem"
        self.config_path = output_directory / "job.toml"
        output_directory.mkdir(exist_ok=True)
        seeds = [f"127.0.0.1:{cluster.get_node_port(number)}"
                 for number in cluster.get_node_numbers()]
        self.config_path.write_text(f'seeds = {seeds}\ncredentials = "job.pem"\n{settings}')
        self.serials = []
        self.issue_credentials()

    def issue_credentials(self, grant=None, authority_path=None):
        self.cluster.run("credentials", "issue", "--name", "job", "--overwrite",
                         "--ca", authority_path or self.cluster.directory / "credentials/ca.pem",
                         "--write", grant or self.directory, "--output", self.credentials_path)
        identity = self.cluster.run_json("credentials", "show", self.credentials_path)
        self.serials.append(identity["serial"])

    def revoke_credentials(self, index):
        self.cluster.run("credentials", "revoke", "--serial", self.serials[index])

    def rotate_credentials(self):
        self.issue_credentials()
        self.revoke_credentials(-2)


@contextlib.contextmanager
def run_writers(job, client_count=2, thread_count=4):
    """A write that was applied twice would fail with FileExistsError or FileNotFoundError."""
    def write_files(client, path):
        while True:
            is_last = finished.is_set()
            client.create(path)
            client.delete(path)
            if is_last:
                return

    clients = [ridgeway.Client(job.config_path, timeout=60) for _ in range(client_count)]
    finished = threading.Event()
    with concurrent.futures.ThreadPoolExecutor(thread_count) as executor:
        writers = [executor.submit(write_files, clients[index % client_count],
                                   f"{job.directory}/{index}") for index in range(thread_count)]
        try:
            yield
        finally:
            finished.set()
    for writer in writers:
        writer.result()


def run_in_child(function, *arguments):
    child = multiprocessing.get_context("fork").Process(target=function, args=arguments)
    child.start()
    child.join()
    assert child.exitcode == 0


@pytest.mark.parametrize("settings", ["", "force_tcp = true", "tickets_per_handshake = 1"])
def test_rotation_fails_no_request(cluster, directory, tmp_path, settings):
    job = Job(cluster, tmp_path, directory, settings=settings)
    with run_writers(job):
        for _ in range(5):
            job.rotate_credentials()
            time.sleep(0.1)


def test_history_of_cpp_clients_is_linearizable_across_rotations(cluster, tmp_path):
    job = Job(cluster, tmp_path, "/")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        run = executor.submit(cluster.run_json, "verify", "--config", job.config_path,
                              "--duration", 0, "--rate", 1000, program="ridgeway-bench")
        while concurrent.futures.wait([run], timeout=0.5).not_done:
            job.rotate_credentials()
    assert len(job.serials) > 2
    assert run.result()["verdict"] == "passed"
    assert "permission_denied" not in run.result()["results"]


def test_first_call_of_an_idle_client_succeeds(cluster, directory, tmp_path):
    job = Job(cluster, tmp_path, directory)
    async_client = ridgeway.AsyncClient(job.config_path)
    calls = [ridgeway.Client(job.config_path).lookup,
             RidgewayFileSystem(config=job.config_path).ls,
             lambda path: asyncio.run(async_client.lookup(path))]
    for _ in range(3):
        for call in calls:
            job.rotate_credentials()
            call(directory)


def test_client_outlives_the_expiry_of_its_first_credentials(cluster, directory, tmp_path):
    with pytest.MonkeyPatch.context() as patch:
        for name, value in get_clock_environment(3 - DEFAULT_LIFETIME_S).items():
            patch.setenv(name, value)
        job, stale_job = (Job(cluster, tmp_path / name, directory) for name in ("job", "stale"))
    client = ridgeway.Client(job.config_path)
    stale_client = ridgeway.Client(stale_job.config_path)
    with contextlib.suppress(PermissionError):  # On a slow machine, they have expired already.
        client.lookup(directory)
    job.issue_credentials()
    with pytest.raises(PermissionError, match="expired"):
        wait_until(lambda: not stale_client.lookup(directory), "the credentials expire")
    client.lookup(directory)


def test_rotation_of_the_authority_restarts_no_client(create_cluster, tmp_path):
    cluster = create_cluster()
    cluster.run("mkdir", "/job")
    job = Job(cluster, tmp_path, "/job")
    idle_client = ridgeway.Client(job.config_path)
    idle_client.lookup("/job")
    directory = cluster.directory / "credentials"
    authority = ["--ca", directory / "ca.pem"]
    with run_writers(job):
        for options in ([], ["--retire-previous"]):
            cluster.run("credentials", "rotate-ca", *authority, *options)
            job.issue_credentials()
            for role in ("node", "admin"):
                cluster.run("credentials", "issue", *authority, "--role", role, "--name", role,
                            "--output", directory / f"{role}.pem", "--overwrite")
            for number in cluster.get_node_numbers():
                cluster.stop_nodes(number, signal_number=signal.SIGTERM)
                cluster.start()
                cluster.run("status", "--wait")
        cluster.run("credentials", "rotate-ticket-keys", "--retire-previous")
    idle_client.create("/job/last")


def test_forked_child_renews_its_credentials(cluster, directory, tmp_path):
    def look_up_around_rotation():
        client.lookup(directory)
        job.rotate_credentials()
        client.lookup(directory)

    job = Job(cluster, tmp_path, directory)
    client = ridgeway.Client(job.config_path)
    client.lookup(directory)
    run_in_child(look_up_around_rotation)
    client.lookup(directory)


def issue_from_another_authority(job):
    authority_path = job.credentials_path.with_name("other-ca.pem")
    job.cluster.run("credentials", "create-ca", "--ca", authority_path)
    job.issue_credentials(authority_path=authority_path)


def issue_revoked_credentials(job):
    other_job = Job(job.cluster, job.config_path.parent / "revoked", job.directory)
    other_job.revoke_credentials(0)
    shutil.copy(other_job.credentials_path, job.credentials_path)


FILE_DAMAGES = {
    "No such file": lambda job: job.credentials_path.unlink(),
    "expected the Ridgeway format": lambda job: os.truncate(job.credentials_path, 0),
    "is missing": lambda job: os.truncate(job.credentials_path, 1000),
    "chmod 600": lambda job: job.credentials_path.chmod(0o644),
    "another cluster": issue_from_another_authority,
    "revoked": issue_revoked_credentials,
}


@pytest.mark.parametrize("expected_error", FILE_DAMAGES)
def test_rejection_names_the_fault_of_the_file(cluster, directory, tmp_path, expected_error):
    job = Job(cluster, tmp_path, directory)
    client = ridgeway.Client(job.config_path)
    job.rotate_credentials()
    client.lookup(directory)
    FILE_DAMAGES[expected_error](job)
    run_in_child(client.lookup, directory)  # With the renewed credentials of its parent.

    job.revoke_credentials(1)
    with pytest.raises(PermissionError, match=f"cannot renew.*job.pem.*{expected_error}"):
        client.lookup(directory)
    job.issue_credentials()
    client.lookup(directory)


def test_periodic_check_takes_new_grants_and_no_unusable_file(cluster, directory, tmp_path):
    def has_new_grant():
        for client in clients:
            client.lookup(directory)
        with contextlib.suppress(PermissionError):
            return clients[-1].lookup("/")

    jobs = [Job(cluster, tmp_path / str(index), directory)
            for index in range(len(FILE_DAMAGES) + 1)]
    clients = [ridgeway.Client(job.config_path) for job in jobs]
    assert not has_new_grant()
    for job, damage_file in zip(jobs, FILE_DAMAGES.values()):
        damage_file(job)
    jobs[-1].issue_credentials(grant="/")
    deadline = time.monotonic() + MAX_CHECK_INTERVAL_S + 1
    wait_until(lambda: has_new_grant() and time.monotonic() > deadline, "each client has checked")
