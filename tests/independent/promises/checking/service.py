"""Checks which requests the cluster must answer and which it must refuse."""

from ..history import DEFAULT_TIMEOUT_S, TIMEOUT_RESULTS, Operation
from .verdict import Verdict

SINGLE_NODE_FAULTS = ("repartition", "kill_node", "terminate_node", "pause_node", "isolate_node")


def check_expected_results(history: list[Operation], workload: str) -> Verdict:
    """The recorder states the `allowed_results` of these operations before it sends them."""
    operations = [each for each in history if each.workload == workload]
    return Verdict(len(operations), "operations", [
        f"unexpected result of {each}" for each in operations
        if each.result not in each.details["allowed_results"]])


def check_availability(history: list[Operation],
                       fault_names: tuple[str, ...] = SINGLE_NODE_FAULTS) -> Verdict:
    """No request with the default timeout fails if it starts while at most one node is faulty."""
    faults = [each for each in history if each.kind == "fault" and each.path in fault_names]
    requests = [each for each in history if each.details.get("timeout_s") == DEFAULT_TIMEOUT_S
                and any(fault.invoked_ns <= each.invoked_ns <= fault.returned_ns
                        for fault in faults)]
    return Verdict(len(requests), "requests", [
        f"timeout of {each}" for each in requests if each.result in TIMEOUT_RESULTS])


def check_evacuations(history: list[Operation]) -> Verdict:
    """A node that loses packets is named and emptied, unless `status` blames an overload."""
    evacuations = [each for each in history if each.kind == "evacuation"]
    verdict = Verdict(len(evacuations), "nodes that lost packets")
    for each in evacuations:
        if each.details.get("replica_count") != 0 or not each.details["fault"]:
            findings = (verdict.control_stalls if each.details.get("is_overloaded")
                        else verdict.violations)
            findings.append(f"expected a fault and no replica after {each}")
    return verdict


def check_retried_writes(history: list[Operation]) -> Verdict:
    """Only a write that was outstanding throughout a migration back is evidence."""
    migrations = [each for each in history if each.kind == "migrate_back" and each.result == "ok"]
    write_count = sum(migration.is_within(each) for each in history if each.workload == "retry"
                      for migration in migrations)
    return Verdict(write_count, "writes", check_expected_results(history, "retry").violations)


def check_quota_usage(history: list[Operation]) -> Verdict:
    """Without concurrent writes, an exact usage equals the totals of a walk."""
    readings = [each for each in history if each.kind == "quota_usage" and each.details["is_exact"]]
    return Verdict(len(readings), "exact usages", [
        f"the usage differs from the walk in {each}" for each in readings
        if each.details["usage"] != each.details["walk_totals"]])
