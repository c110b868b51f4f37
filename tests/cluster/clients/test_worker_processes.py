"""The processes of one host share a ticket and the routes."""

import multiprocessing
import re

import pytest

import ridgeway
from http_pages import fetch_page


def get_start_costs(cluster):
    """Returns the numbers of issued tickets and of route queries, over all nodes."""
    pages = "".join(fetch_page(cluster, "/metrics", number)[1]
                    for number in cluster.get_node_numbers())
    costs = [sum(map(float, re.findall(rf"^ridgeway_{name}_total (\S+)", pages, re.MULTILINE)))
             for name in ("issued_tickets", "route_queries")]
    assert all(costs)
    return costs


def run_workers(start_method, target, paths):
    workers = [multiprocessing.get_context(start_method).Process(target=target, args=[path])
               for path in paths]
    for worker in workers:
        worker.start()
    for worker in workers:
        worker.join()
    assert [worker.exitcode for worker in workers] == [0] * len(paths)


@pytest.mark.parametrize(("start_method", "subdirectory"),
                         [("fork", "."), ("spawn", "."), ("fork", "missing")])
def test_worker_needs_no_ticket_and_no_route_query(cluster, directory, tmp_path, monkeypatch,
                                                   start_method, subdirectory):
    monkeypatch.setenv("RIDGEWAY_CACHE_DIRECTORY", str(tmp_path / subdirectory))
    client = ridgeway.Client(cluster.issue_config(tmp_path, "job", "--write", directory))
    client.create(f"{directory}/manifest")
    initial_costs = get_start_costs(cluster)
    run_workers(start_method, client.lookup, [f"{directory}/manifest"] * 4)
    assert get_start_costs(cluster) == initial_costs

    # Equal write ids would make all but one of these look like retries.
    paths = [f"{directory}/{index}" for index in range(4)]
    run_workers(start_method, client.create, paths)
    assert all(client.lookup_many(paths))


def test_command_needs_no_ticket_unless_the_cache_is_off(cluster, directory, monkeypatch):
    cluster.run("lookup", directory)
    initial_costs = get_start_costs(cluster)
    cluster.run("lookup", directory)
    assert get_start_costs(cluster) == initial_costs
    monkeypatch.setenv("RIDGEWAY_CACHE_DIRECTORY", "")
    cluster.run("lookup", directory)
    assert get_start_costs(cluster)[0] > initial_costs[0]
