"""Checks the answers under load. Each check is inconclusive unless its mechanism was used."""

from ..history import Operation
from .mechanisms import find_file_violations, select_kind, select_workload, sum_counter
from .registers import find_register_violations
from .verdict import Verdict

BUNDLE_COUNTER = "peer_bundles"
COVERAGE_MARKS = ("node.forwards_writes", "shard.client_notified_of_leader")
REQUIRED_COUNTERS = ("io_thread_datagrams_total", "relayed_reads_total", BUNDLE_COUNTER,
                     *COVERAGE_MARKS)


def check_load(history: list[Operation]) -> Verdict:
    """The generator found no wrong answer, and each of REQUIRED_COUNTERS rose during faults."""
    runs, faults = select_kind(history, "load"), select_kind(history, "fault")
    samples = [each for each in select_kind(history, "counters") if any(map(each.overlaps, faults))]
    counts = {name: sum_counter(samples, "load", name) for name in REQUIRED_COUNTERS}
    return Verdict(sum(each.details["answer_count"] for each in runs),
                   f"answers; during faults: {counts}",
                   [f"wrong answers in {each}" for each in runs if each.details["wrong_answers"]],
                   [f"{name} did not rise during a fault" for name in counts if not counts[name]])


def count_within(operations: list[Operation], intervals: list[Operation]) -> int:
    return sum(each.result == "ok" and any(map(each.is_within, intervals)) for each in operations)


def check_forwarded_writes(history: list[Operation]) -> Verdict:
    writes = [each for each in select_workload(history, "forwarded") if each.kind != "lookup"]
    return Verdict(count_within(writes, select_kind(history, "forwarding_only")),
                   "writes with the leader unreachable", find_file_violations(history, "forwarded"))


def check_relayed_reads(history: list[Operation]) -> Verdict:
    operations = select_workload(history, "relay")
    return Verdict(count_within([each for each in operations if not each.token],
                                select_kind(history, "relay_only")),
                   "answers with no replica reachable", list(find_register_violations(operations)))


def check_previous_clients(history: list[Operation]) -> Verdict:
    return Verdict(len(select_workload(history, "previous_release")), "operations",
                   find_file_violations(history, "previous_release"))
