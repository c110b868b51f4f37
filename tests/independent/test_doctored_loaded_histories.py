"""Each check of the scenarios under load passes a correct history, and fails a doctored one."""

from dataclasses import replace
from typing import Any

import pytest
from test_doctored_histories import (CASES as BASIC_CASES, CREATE, DELETE, DIRECTORY, FILE,
                                     OTHER_CREATE, OTHER_FILE, OTHER_PATH, PATH, RENAME,
                                     RENAMED_PATH, TOKEN, TREE, TREE_WRITES, UPDATE, UPDATED_FILE,
                                     assign_workload, make_lookup, make_objects, make_operation,
                                     make_probe, make_scan)

from promises.checking.catalog import CHECKS as BASIC_CHECKS
from promises.checking.loaded_catalog import SCENARIO_CHECKS
from promises.checking.request_path import REQUIRED_COUNTERS
from promises.history import Entry, Operation

CHECKS = SCENARIO_CHECKS["loaded"] | SCENARIO_CHECKS["upgrade"] | SCENARIO_CHECKS["writers"]
SOURCE, DESTINATION = "/datasets/d/v0", "/datasets/d/v1"
SHARED_FILE = FILE._replace(attributes={"is_shared": True})
CLONED_TREE = {"/f": SHARED_FILE._replace(id=9, version=900)}


def make_cycle(**details: Any) -> Operation:
    """The seal runs from 10 to 20."""
    return make_operation("dataset_cycle", SOURCE, 0, destination=DESTINATION, details={
        "seal_invoked_ns": 10, "seal_returned_ns": 20, "seal_id": 5,
        "writes": [(0, 5, "ok"), (15, 25, "ok"), (5, 15, "read_only"), (25, 30, "read_only")],
        "write_tokens": {"/f": TOKEN}, "sealed": {"/f": FILE},
        "source_after_clone": {"/f": SHARED_FILE._replace(version=2)},
        "observed_seal_ids": [5, None, None], "clone": CLONED_TREE, "clone_totals": (1, 0, TOKEN),
        "polls": ["not_found", CLONED_TREE],
        "resolved_paths": [f"{SOURCE}/child", f"{DESTINATION}/child"], **details})


def make_load(wrong_answers: int) -> Operation:
    return make_operation("load", "", 0, details={"wrong_answers": wrong_answers,
                                                  "answer_count": 1})


def make_evacuation(fault: str | None, replica_count: int) -> Operation:
    return make_operation("evacuation", "node-1", 0,
                          details={"fault": fault, "replica_count": replica_count})


def make_parts(part_sizes: list[int], *entries: tuple[str, Entry], prefix: str = "") -> Operation:
    return replace(make_scan("list_parts", *entries), path="/flat/0",
                   details={"prefix": prefix, "part_sizes": part_sizes})


def make_export(root: str, *entries: tuple[str, Entry]) -> Operation:
    return replace(make_scan("export", *entries, invoked_ms=40), path=root)


def make_batch(invoked_ms: int, *changes: tuple[Any, ...], **fields: Any) -> Operation:
    """Each change is a kind, a path, an entry, and a destination or None."""
    return make_operation("read_changes", "/", invoked_ms, **{
        "client": "reader", "entries": [(path, entry) for _, path, entry, _ in changes],
        "details": {"is_complete": True, "changes": [(each[0], each[3]) for each in changes]},
        **fields})


def make_mount_call(kind: str, invoked_ms: int, result: str = "ok", **details: Any) -> Operation:
    return make_operation(kind, "file", invoked_ms, workload="mount", result=result,
                          details=details)


def make_mount_read(*lines: str, line_count: int = 3) -> Operation:
    return make_mount_call("mount_read", 20, lines=list(lines), line_count=line_count,
                           expected_line_count=3)


def convert_to_fsspec(operation: Operation) -> Operation:
    return replace(operation, kind=operation.kind.replace("mount", "fsspec"),
                   workload="fsspec_files")


def make_import(kind: str, invoked_ms: int, tokens: dict[str, int], **fields: Any) -> Operation:
    return make_operation(kind, "/", invoked_ms, details={"tokens": tokens}, **fields)


IMPORTS = [make_import("import", 0, {PATH: TOKEN, OTHER_PATH: 72}),
           make_import("mirror", 10, {RENAMED_PATH: TOKEN})]
IMPORTED_WALK = make_scan("imported_walk", ("/flat", DIRECTORY), (RENAMED_PATH, FILE))
LOAD_EVIDENCE = [make_operation("fault", "kill_node", 0),
                 make_operation("counters", "load", 0, details=dict.fromkeys(REQUIRED_COUNTERS, 1))]
CURSOR = make_operation("change_cursor", "/", 0, client="reader")
MKDIRS = [("mkdir", path, DIRECTORY, None) for path in ("/flat", "/flat/0")]
CREATED = ("create", PATH, FILE, None)
MOVED = ("rename", "/flat/0", DIRECTORY, "/flat/1")
FINAL_WALK = make_scan("final_walk", ("/flat", DIRECTORY), ("/flat/1", DIRECTORY),
                       ("/flat/1/f", FILE))
EXPIRY = make_batch(60, result="cursor_expired", details={})
MOUNT_WRITES = [make_mount_call("mount_write", invoked_ms, sequence=sequence)
                for sequence, invoked_ms in enumerate((0, 10, 30))]
APPENDS = [make_mount_call("mount_append", 0, line=line) for line in "ab"]
SHARED_WRITES = [*assign_workload("dataset", CREATE, DELETE),
                 make_operation("fault", "kill_node", 45, 10),
                 make_operation("sweep", "", 50, details={"queued_count": 1})]

CASES: list[tuple[str, list[Operation], Operation, Operation]] = [
    *(case for case in BASIC_CASES if case[0] in CHECKS and case[0] not in (
        "garbage has no live location", "garbage acknowledgements")),
    ("garbage has no live location", [CREATE, make_objects("read_garbage", 90, TOKEN, 99)],
     make_objects("owned_locations", 100), make_objects("owned_locations", 100, 99)),
    ("garbage acknowledgements", [CREATE, make_objects("read_garbage", 90, TOKEN)],
     make_objects("acknowledge_garbage", 90, TOKEN),
     make_objects("acknowledge_garbage", 80, TOKEN)),
    ("answers to the load", LOAD_EVIDENCE, make_load(0), make_load(1)),
    *[("listings by part", [CREATE, make_parts([1, 0], (PATH, FILE))],
       make_parts([0, 0], prefix="g"), doctored)
      for doctored in (make_parts([0, 0]), make_parts([0, 1], (PATH, FILE)),
                       make_parts([2, 0], (PATH, FILE), (PATH, FILE)),
                       make_parts([1, 0], (PATH, FILE), prefix="g"))],
    ("export is a cut across shards", [CREATE, OTHER_CREATE, RENAME],
     make_export("/flat", (PATH, FILE), (OTHER_PATH, OTHER_FILE)),
     make_export("/flat", (PATH, FILE))),
    ("export is a cut of each tree", TREE_WRITES[:2],
     make_export("/trees", (f"{TREE}/a", DIRECTORY), (f"{TREE}/a/f", FILE)),
     make_export("/trees", (f"{TREE}/a", DIRECTORY))),
    *[("attributes", [replace(CREATE, entry=None, details={"attributes": {"mode": 1, "gid": 1}}),
                      replace(UPDATE, entry=None, details={"attributes": {"gid": 2}})],
       make_lookup(PATH, 50, UPDATED_FILE._replace(attributes={"mode": 1, "gid": 2})),
       make_lookup(PATH, 50, UPDATED_FILE._replace(attributes=attributes)))
      for attributes in (None, {"gid": 2}, {"mode": 1, "gid": 1})],
    *[(name, [], make_cycle(), doctored) for name, doctored in (
        ("links", make_cycle(resolved_paths=[f"{SOURCE}/child"] * 2)),
        ("links", replace(make_cycle(), result="unavailable")),
        ("seals", make_cycle(writes=[(25, 30, "ok")])),
        ("seals", make_cycle(writes=[(0, 5, "read_only")])),
        ("seals", make_cycle(write_tokens={"/f": TOKEN, "/g": 72})),
        ("seals", make_cycle(source_after_clone={})),
        ("seals", make_cycle(source_after_clone={"/f": FILE})),
        ("seals", make_cycle(observed_seal_ids=[5, 5, None])),
        ("clones", make_cycle(clone={"/f": FILE})),
        ("clones", make_cycle(clone="not_found")),
        ("clones", make_cycle(polls=[{}])),
        ("clones", make_cycle(clone_totals=(1, 0, 0))))],
    ("seals", [make_cycle()], make_cycle(seal_id=6, observed_seal_ids=[6, None, None]),
     make_cycle()),
    ("shared files and the sweep", [*SHARED_WRITES, make_objects("read_garbage", 90, TOKEN)],
     make_lookup(PATH, 80, FILE, workload="dataset"),
     make_lookup(PATH, 95, FILE, workload="dataset")),
    ("shared files and the sweep", [*SHARED_WRITES, make_objects("owned_locations", 100)],
     make_objects("read_garbage", 90, TOKEN), make_objects("read_garbage", 90)),
    *[("feed has each write once", [CURSOR, CREATE], make_batch(50, CREATED), doctored)
      for doctored in (make_batch(50), make_batch(50, CREATED, CREATED))],
    ("feed has each write once", [CURSOR, make_batch(50, CREATED)],
     replace(CREATE, result="outcome_unknown"), replace(CREATE, result="unavailable")),
    ("feed has each write once", [CURSOR, make_batch(50, CREATED), EXPIRY],
     make_operation("fault", "kill_all_nodes", 55), make_operation("fault", "kill_node", 55)),
    *[("feed replay", [CURSOR, FINAL_WALK], make_batch(50, *MKDIRS, CREATED, MOVED), doctored)
      for doctored in (make_batch(50, *MKDIRS, CREATED), make_batch(50, *MKDIRS, MOVED, CREATED),
                       make_batch(50, CREATED, *MKDIRS, MOVED))],
    ("feed replay", [make_batch(50, MOVED), FINAL_WALK],
     replace(CURSOR, kind="backup", path="/flat", entries=[
         ("/flat", DIRECTORY), ("/flat/0", DIRECTORY), (PATH, FILE._replace(id=0))]),
     replace(CURSOR, kind="backup", path="/flat", entries=[
         ("/flat", DIRECTORY), ("/flat/0", DIRECTORY)])),
    *[("two mounts", MOUNT_WRITES, make_mount_read("1"), doctored) for doctored in (
        make_mount_read("0"), make_mount_read("2"), make_mount_read("0", "1"),
        make_mount_read("1", line_count=2), make_mount_call("mount_read", 20, "not_found"))],
    ("two mounts", [make_mount_call("mount_lock", 0)], make_mount_call("mount_lock", 0, "exists"),
     make_mount_call("mount_lock", 0)),
    *[("two mounts", APPENDS, make_mount_call("mount_read_log", 9, lines=["b", "a"], line_count=2),
       make_mount_call("mount_read_log", 9, lines=lines, line_count=line_count))
      for lines, line_count in ((["a"], 1), (["a", "b"], 3))],
    ("fsspec writers", list(map(convert_to_fsspec, MOUNT_WRITES)),
     convert_to_fsspec(make_mount_read("1")), convert_to_fsspec(make_mount_read("0"))),
    ("fsspec writers", list(map(convert_to_fsspec, APPENDS)), *(
        convert_to_fsspec(make_mount_call("mount_read_log", 9, lines=lines, line_count=len(lines)))
        for lines in (["a", "b"], ["a"]))),
    *[("imports and mirrors", IMPORTS, IMPORTED_WALK, doctored) for doctored in (
        make_scan("imported_walk"), make_scan("imported_walk", (RENAMED_PATH, UPDATED_FILE)),
        make_scan("imported_walk", (RENAMED_PATH, FILE), (OTHER_PATH, OTHER_FILE)),
        make_import("mirror", 20, {}, result="failed"))],
    *[("locations of mirrors", IMPORTS, make_objects("read_garbage", 90, 72), doctored)
      for doctored in (make_objects("read_garbage", 90), make_objects("read_garbage", 5, 72),
                       make_objects("read_garbage", 90, 72, TOKEN))],
    ("relayed reads under load",
     [make_operation("relay_only", "", 0, 100), *assign_workload("relay", CREATE, UPDATE)],
     make_lookup(PATH, 50, UPDATED_FILE, workload="relay"),
     make_lookup(PATH, 50, FILE, workload="relay")),
    *[(name, [make_operation("forwarding_only", "", 0, 100),
              *assign_workload(workload, CREATE, RENAME)],
       make_lookup(RENAMED_PATH, 90, FILE, workload=workload),
       make_lookup(PATH, 90, FILE, workload=workload))
      for name, workload in (("forwarded writes", "forwarded"),
                             ("clients of the previous release", "previous_release"))],
    *[("unhealthy host", [], make_evacuation("packet_loss", 0), doctored)
      for doctored in (make_evacuation("packet_loss", 1), make_evacuation(None, 0))],
    ("upgrade hold", [], make_probe("upgrade", "5", "5"), make_probe("upgrade", "5", "6")),
]


@pytest.mark.parametrize("name, prefix, correct, doctored", CASES, ids=[case[0] for case in CASES])
def test_check_rejects_only_doctored_history(name: str, prefix: list[Operation],
                                             correct: Operation, doctored: Operation) -> None:
    assert CHECKS[name]([*prefix, correct]).status == "passed"
    assert CHECKS[name]([*prefix, doctored]).status == "VIOLATED"


def test_every_check_has_doctored_history() -> None:
    assert {case[0] for case in CASES} == set(CHECKS)
    assert all(checks is BASIC_CHECKS or checks.keys() <= CHECKS.keys()
               for checks in SCENARIO_CHECKS.values())


@pytest.mark.parametrize("name", CHECKS)
def test_empty_history_is_inconclusive(name: str) -> None:
    assert CHECKS[name]([]).status == "INCONCLUSIVE"


@pytest.mark.parametrize("counter", REQUIRED_COUNTERS)
def test_load_that_misses_a_mechanism_is_inconclusive(counter: str) -> None:
    fault, counters = LOAD_EVIDENCE
    history = [fault, replace(counters, details=counters.details | {counter: 0}), make_load(0)]
    assert CHECKS["answers to the load"](history).status == "INCONCLUSIVE"


def test_sweep_after_the_last_fault_is_inconclusive() -> None:
    *writes, fault, sweep = SHARED_WRITES
    history = [*writes, replace(fault, returned_ns=sweep.invoked_ns), sweep,
               make_objects("read_garbage", 90, TOKEN)]
    assert CHECKS["shared files and the sweep"](history).status == "INCONCLUSIVE"
