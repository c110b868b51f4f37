"""Checks the garbage queue. Each write has a new location, whose object is the write's token."""

import math

from ..history import Operation
from .mechanisms import select_kind
from .verdict import Verdict
from .writes import generate_observations

COLLECTED_WORKLOADS = ("conditional", "exact_quota", "trash", "quota", "delay", "dataset")


def get_first_return_times_ns(history: list[Operation], kind: str) -> dict[int, int]:
    """Returns, for each object, when the first successful call of `kind` with it returned."""
    calls = sorted(select_kind(history, kind), key=lambda each: -each.returned_ns)
    return {object_id: call.returned_ns for call in calls for object_id in call.details["objects"]}


def select_file_writes(history: list[Operation]) -> list[Operation]:
    return [each for each in history if each.kind in ("create", "update")]


def check_delivered_locations(history: list[Operation]) -> Verdict:
    """A file had each delivered location, and no call that starts after the delivery sees it."""
    delivered_ns = get_first_return_times_ns(history, "read_garbage")
    written = {each.token for each in select_file_writes(history) if each.may_have_applied}
    violations = [f"no file had the delivered object {each}"
                  for each in delivered_ns.keys() - written]
    observations = [(scan, object_id) for scan in select_kind(history, "owned_locations")
                    for object_id in scan.details["objects"]]
    observations += [(observer, object_id) for observer, entry in generate_observations(history)
                     if observer.workload in COLLECTED_WORKLOADS
                     for _, object_id in entry.locations]
    violations += [f"object {object_id} was delivered at {delivered_ns[object_id]}, and observed "
                   f"by {observer.kind} {observer.path} at {observer.invoked_ns}"
                   for observer, object_id in observations
                   if delivered_ns.get(object_id, math.inf) < observer.invoked_ns]
    return Verdict(len(delivered_ns), "delivered locations", violations)


def check_released_locations(history: list[Operation]) -> Verdict:
    """In the end, each location that a file had is delivered, or is in a live or trashed file."""
    scans = select_kind(history, "owned_locations")
    if not scans:
        return Verdict(0, "released locations")
    owned = set(scans[0].details["objects"])
    operations = [each for each in history if each.workload in COLLECTED_WORKLOADS]
    released = {object_id: observer for observer, entry in generate_observations(operations)
                for _, object_id in entry.locations if object_id not in owned}
    delivered_ns = get_first_return_times_ns(history, "read_garbage")
    return Verdict(len(released), "released locations", [
        f"object {object_id} was never delivered; it was last observed by {observer}"
        for object_id, observer in released.items() if object_id not in delivered_ns])


def check_delay(history: list[Operation]) -> Verdict:
    delivered_ns = get_first_return_times_ns(history, "read_garbage")
    end_times_ns = {object_id: delay.returned_ns for delay in select_kind(history, "garbage_delay")
                    for object_id in delay.details["objects"]}
    return Verdict(len(end_times_ns), "delayed locations", [
        f"object {object_id} was delivered before its delay ended at {end_ns}"
        for object_id, end_ns in end_times_ns.items()
        if delivered_ns.get(object_id, math.inf) < end_ns])


def check_acknowledgements(history: list[Operation]) -> Verdict:
    """No read delivers an acknowledged location. A lost majority may lose acknowledgements."""
    acknowledged_ns = get_first_return_times_ns(history, "acknowledge_garbage")
    end_ns = min((each.returned_ns for each in select_kind(history, "lost_interval")),
                 default=math.inf)
    return Verdict(len(acknowledged_ns), "acknowledged locations", [
        f"object {object_id} was acknowledged at {acknowledged_ns[object_id]}, and delivered to "
        f"a read that started at {read.invoked_ns}"
        for read in select_kind(history, "read_garbage") if read.returned_ns < end_ns
        for object_id in read.details["objects"]
        if acknowledged_ns.get(object_id, math.inf) < read.invoked_ns])
