"""Checks of experiments that each target one mechanism.

A check is inconclusive unless the nodes' counters show that its mechanism was used.
"""

from ..history import MILLISECOND_NS, TIMEOUT_RESULTS, Operation
from .latency import MAX_WRITE_DELAY_NS, judge_write_delays
from .ordering import group_by_key, search_groups
from .registers import find_register_violations
from .scans import check_scans
from .service import check_expected_results
from .verdict import Verdict


def select_workload(history: list[Operation], workload: str) -> list[Operation]:
    return [each for each in history if each.workload == workload]


def select_kind(history: list[Operation], kind: str) -> list[Operation]:
    return [each for each in history if each.kind == kind and each.result == "ok"]


def sum_counter(history: list[Operation], name: str, metric: str) -> int:
    return int(sum(each.details.get(metric, 0) for each in select_kind(history, "counters")
                   if each.path == name))


def find_file_violations(history: list[Operation], workload: str) -> list[str]:
    """Each file's operations are linearizable, and each listing succeeds and agrees with them."""
    operations = select_workload(history, workload)
    search = search_groups(group_by_key(operations), 0, "")
    return [*search.violations, *search.inconclusive_reasons,
            *check_scans(operations, ("list",)).violations,
            *(f"timeout of {each}" for each in operations
              if each.kind == "list" and each.result in TIMEOUT_RESULTS)]


def check_follower_reads(history: list[Operation]) -> Verdict:
    operations = select_workload(history, "follower")
    return Verdict(sum_counter(history, "follower", "leaderless_reads_total"),
                   f"leaderless reads in {len(operations)} operations",
                   list(find_register_violations(operations)))


def count_relayed_answers(history: list[Operation], workload: str) -> int:
    """Counts the reads that were answered while their client could reach no replica."""
    windows = select_kind(history, "relay_only")
    return min(sum_counter(history, "relay", "relayed_reads_total"), sum(
        not each.token and each.result not in TIMEOUT_RESULTS and any(map(each.is_within, windows))
        for each in select_workload(history, workload)))


def check_relayed_reads(history: list[Operation]) -> Verdict:
    total_count = sum_counter(history, "relay", "relayed_reads_total")
    return Verdict(count_relayed_answers(history, "relay"),
                   f"answers with no replica reachable, {total_count} relayed reads",
                   list(find_register_violations(select_workload(history, "relay"))))


def check_relayed_grants(history: list[Operation]) -> Verdict:
    return Verdict(count_relayed_answers(history, "relay_grants"),
                   "answers with no replica reachable",
                   check_expected_results(history, "relay_grants").violations)


def check_publishing(history: list[Operation]) -> Verdict:
    listings = select_kind(select_workload(history, "publish"), "list")
    rename_count = sum_counter(history, "publish", "committed_transactions_total")
    return Verdict(len(listings) if rename_count else 0,
                   f"listings, {rename_count} commits of transactions on all replicas",
                   find_file_violations(history, "publish"))


def check_hot_splits(history: list[Operation]) -> Verdict:
    """A leader that fails during its split never reports it, so not every split has an event."""
    event_count = len(select_kind(history, "one_step_split"))
    fault_count = sum(each.details["open_transactions"] > 0
                      for each in select_kind(history, "split_fault"))
    return Verdict(fault_count if event_count else 0,
                   f"faults during a handover, {event_count} reported one-step splits",
                   find_file_violations(history, "hot_split"))


def count_overloaded_migrations(history: list[Operation]) -> int:
    is_overloaded = sum_counter(history, "overload", "shed_requests_total") > 0
    return len(select_kind(history, "overloaded_migrate")) if is_overloaded else 0


def check_overloaded_writes(history: list[Operation]) -> Verdict:
    shed_count = sum_counter(history, "overload", "shed_requests_total")
    return Verdict(count_overloaded_migrations(history), f"migrations, {shed_count} shed requests",
                   find_file_violations(history, "overload"))


def check_overloaded_delay(history: list[Operation]) -> Verdict:
    """A write that overlaps a migration takes at most 500 ms, or gets a retryable error."""
    migrations = [each for each in history if each.kind == "overloaded_migrate"]
    refused_paths = {each.path for each in select_kind(history, "client_counters")
                     if each.details["overloaded_count"]}
    writes = [each for each in select_workload(history, "overload") if each.kind == "create"
              and each.path not in refused_paths and any(map(each.overlaps, migrations))]
    verdict = judge_write_delays(history, count_overloaded_migrations(history), writes)
    verdict.violations += [
        f"writes were paused too long by {each}" for each in migrations
        if each.details.get("max_write_pause_ms", 0) * MILLISECOND_NS > MAX_WRITE_DELAY_NS]
    return verdict


def check_paused_destinations(history: list[Operation]) -> Verdict:
    verdict = judge_write_delays(
        history, len(select_kind(history, "paused_destination")),
        [each for each in select_workload(history, "paused_destination") if each.kind == "create"])
    verdict.violations += find_file_violations(history, "paused_destination")
    return verdict


def check_host_cache(history: list[Operation]) -> Verdict:
    """The evidence is the number of new workers that needed no ticket of their own."""
    windows = [each for each in select_kind(history, "counters") if each.path == "host_cache"]
    workers = {each.client for each in select_workload(history, "host_cache")
               if any(map(each.is_within, windows))}
    ticket_count = sum_counter(history, "host_cache", "issued_tickets_total")
    return Verdict(max(0, len(workers) - ticket_count),
                   f"of {len(workers)} workers shared a ticket",
                   check_expected_results(history, "host_cache").violations
                   + find_file_violations(history, "host_cache"))
