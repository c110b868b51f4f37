"""Each check passes a correct history, and reports a violation once it is doctored."""

import subprocess
from dataclasses import replace
from pathlib import Path
from typing import Any, Optional

import pytest

from promises.__main__ import has_failure
from promises.checking.catalog import CHECKS
from promises.history import MILLISECOND_NS, Entry, HistoryWriter, Operation

TOKEN = 71
FILE = Entry(1, "file", TOKEN, TOKEN, 1, [[1, TOKEN]])
OTHER_FILE = Entry(2, "file", 72, 72, 201, [[2, 72]])
UPDATED_FILE = Entry(1, "file", TOKEN, 73, 2, [[1, 73]])
DIRECTORY = Entry(3, "directory", 0, 74, 301, [])
PATH, RENAMED_PATH, OTHER_PATH = "/flat/0/f", "/flat/1/f-renamed", "/flat/1/g"
TREE = "/trees/0"


def make_operation(kind: str, path: str, invoked_ms: int, duration_ms: int = 1,
                   **fields: Any) -> Operation:
    return Operation(kind, path, invoked_ms * MILLISECOND_NS,
                     (invoked_ms + duration_ms) * MILLISECOND_NS, **fields)


def make_lookup(path: str, invoked_ms: int, entry: Optional[Entry], key: str = "f",
                **fields: Any) -> Operation:
    return make_operation("lookup", path, invoked_ms, key=key, entry=entry,
                          result="ok" if entry else "not_found", **fields)


def make_scan(kind: str, *entries: tuple[str, Entry], invoked_ms: int = 100,
              duration_ms: int = 1, **fields: Any) -> Operation:
    return make_operation(kind, "/", invoked_ms, duration_ms, entries=list(entries), **fields)


def make_probe(workload: str, allowed_result: str, result: str) -> Operation:
    return make_operation("lookup", PATH, 0, workload=workload, result=result,
                          details={"allowed_results": [allowed_result]})


def make_window(fault: str, is_faulty: bool, lookup_us: int, control_us: int = 50) -> Operation:
    return make_operation("latency_window", fault, 0, details={
        "is_faulty": is_faulty, "lookup_ns": [lookup_us * 1000], "control_ns": [control_us * 1000]})


CREATE = make_operation("create", PATH, 10, key="f", token=TOKEN, entry=FILE, client="writer")
OTHER_CREATE = make_operation("create", OTHER_PATH, 20, key="g", token=72, entry=OTHER_FILE)
UNKNOWN_CREATE = replace(CREATE, result="outcome_unknown", entry=None)
REFUSED_CREATE = replace(CREATE, result="unavailable", entry=None)
DELETE = make_operation("delete", PATH, 30, key="f", entry=FILE)
RENAME = make_operation("rename", PATH, 30, 50, key="f", destination=RENAMED_PATH)
UPDATE = make_operation("update", PATH, 30, key="f", token=73, entry=UPDATED_FILE,
                        details={"if_version": 1})
TREE_WRITES = [
    make_operation("mkdir", f"{TREE}/a", 0, key=TREE, token=74, entry=DIRECTORY),
    replace(CREATE, path=f"{TREE}/a/f", key=TREE),
    make_operation("rename", f"{TREE}/a", 30, 100, key=TREE, destination=f"{TREE}/b")]
MIGRATION = [make_operation("fault", "repartition", 0, 5000),
             make_operation("migrate", "/flat/0", 5, 100)]
SLOW_WRITE = make_operation("create", PATH, 10, 501, workload="rename")
INCOMPLETE_SCAN = make_scan("scan_with_root_change", details={"missing_count": 1})
EMPTY: list[Operation] = []
CACHED = {"max_staleness": 0.05}


def assign_workload(workload: str, *operations: Operation) -> list[Operation]:
    return [replace(operation, workload=workload) for operation in operations]


def make_counters(name: str, **counts: int) -> Operation:
    return make_operation("counters", name, 0, 5000, details=counts)


RELAYING = [make_counters("relay", relayed_reads_total=1), make_operation("relay_only", "", 0, 500)]
OVERLOAD = [make_counters("overload", shed_requests_total=1),
            make_operation("overloaded_migrate", "/flat/0", 5, 100)]
# The workload of each check of a mechanism, and the evidence that the mechanism was used.
REGISTER_CHECKS = {
    "P2 reads without the leader": ("follower",
                                    [make_counters("follower", leaderless_reads_total=1)]),
    "P2 relayed reads": ("relay", RELAYING)}
FILE_CHECKS = {
    "P4 writes under overload": ("overload", OVERLOAD),
    "listings during renames": ("publish",
                                [make_counters("publish", committed_transactions_total=1)]),
    "hot split under faults": ("hot_split", [
        make_operation("one_step_split", "/flat/0", 0),
        make_operation("split_fault", "/flat/0", 0, details={"open_transactions": 1})])}
SLOW_UPDATE = replace(UPDATE, returned_ns=500 * MILLISECOND_NS)
REGISTER_CASES = [
    (UPDATE, make_lookup(PATH, 40, UPDATED_FILE), make_lookup(PATH, 40, FILE)),
    (UPDATE, make_lookup(PATH, 20, FILE), make_lookup(PATH, 20, UPDATED_FILE)),
    (UPDATE, make_lookup(PATH, 20, FILE), make_lookup(PATH, 20, None)),
    (UPDATE, make_scan("list", (PATH, UPDATED_FILE)), make_scan("list", (PATH, FILE))),
    (UPDATE, make_scan("list", (PATH, UPDATED_FILE)), make_scan("list")),
    (SLOW_UPDATE, make_lookup(PATH, 190, FILE), make_lookup(PATH, 210, FILE))]

# Each case is a check, a common prefix, a correct last operation, and a doctored one.
CASES: list[tuple[str, list[Operation], Operation, Operation]] = [
    ("P1 durability", [CREATE], make_scan("final_walk", (PATH, FILE)), make_scan("final_walk")),
    ("P1 durability", [CREATE, OTHER_CREATE, DELETE],
     make_scan("final_walk", (OTHER_PATH, OTHER_FILE)),
     make_scan("final_walk", (OTHER_PATH, OTHER_FILE), (PATH, FILE))),
    ("P2 linearizability", [CREATE], make_lookup(PATH, 10, None), make_lookup(PATH, 20, None)),
    ("P2 linearizability", [CREATE, UPDATE],
     make_scan("final_walk", (PATH, UPDATED_FILE)), make_scan("final_walk", (PATH, FILE))),
    ("P2 linearizability", [UNKNOWN_CREATE, make_lookup(PATH, 20, None),
                            make_lookup(PATH, 30, FILE)],
     make_lookup(PATH, 40, FILE), make_lookup(PATH, 40, None)),
    ("P2 linearizability", [UNKNOWN_CREATE, make_lookup(PATH, 20, FILE)],
     UPDATE, replace(UPDATE, details={"if_version": OTHER_FILE.version})),
    ("P2 linearizability", [UNKNOWN_CREATE, DELETE],
     make_lookup(PATH, 40, None), make_lookup(PATH, 40, FILE)),
    ("P2 linearizability", [*TREE_WRITES, make_lookup(f"{TREE}/b", 40, DIRECTORY, TREE)],
     make_lookup(f"{TREE}/a/f", 50, None, TREE), make_lookup(f"{TREE}/a/f", 50, FILE, TREE)),
    ("P3 unique names", [], make_scan("backup", (PATH, FILE)),
     make_scan("backup", (PATH, FILE), (RENAMED_PATH, FILE))),
    ("P3 unique names", [], make_scan("backup", (PATH, FILE)),
     make_scan("backup", (PATH, FILE), (PATH, OTHER_FILE))),
    ("P3 atomic rename",
     assign_workload("rename", CREATE, RENAME, make_lookup(RENAMED_PATH, 40, FILE)),
     make_lookup(PATH, 50, None, workload="rename"),
     make_lookup(PATH, 50, FILE, workload="rename")),
    ("P3 atomic rename", assign_workload("rename", CREATE, RENAME, make_lookup(PATH, 40, None)),
     make_lookup(RENAMED_PATH, 50, FILE, workload="rename"),
     make_lookup(RENAMED_PATH, 50, None, workload="rename")),
    ("P4 write delay", MIGRATION, make_operation("create", PATH, 10, 499, workload="rename"),
     SLOW_WRITE),
    ("P4 at most once", [], CREATE, replace(CREATE, result="exists", entry=None)),
    ("P4 at most once", [CREATE, UPDATE], make_lookup(PATH, 40, UPDATED_FILE),
     make_lookup(PATH, 40, UPDATED_FILE._replace(version=3))),
    *[("P4 at most once", [CREATE, UPDATE, make_operation("recover_shard", "/", 50)],
       make_lookup(PATH, 60, UPDATED_FILE._replace(version=2 + 2**30)), doctored)
      for doctored in (make_lookup(PATH, 40, UPDATED_FILE._replace(version=2 + 2**30)),
                       make_lookup(PATH, 60, UPDATED_FILE._replace(version=3)),
                       make_lookup(PATH, 60, UPDATED_FILE._replace(version=3 + 2**30)),
                       make_lookup(PATH, 60, UPDATED_FILE._replace(id=9, version=2 + 2**30)))],
    *[(name, [make_window(fault, False, 100)], make_window(fault, True, 200),
       make_window(fault, True, 201))
      for name, fault in (("P5 paused shard", "pause"), ("P5 overloaded shard", "overload"))],
    *[("P5 bound of the known miss",
       [make_window("overload", False, 100), make_window("overload", False, 200),
        make_window("overload", True, 50_000)],
       make_window("overload", True, 6000 + control_us, control_us),
       make_window("overload", True, 6001 + control_us, control_us)) for control_us in (50, 2000)],
    ("refused writes have no effect", [REFUSED_CREATE], make_lookup(PATH, 20, None),
     make_lookup(PATH, 20, FILE)),
    ("listings and walks", [CREATE], make_scan("list", (PATH, FILE)),
     make_scan("list", (PATH, FILE), (PATH, FILE))),
    ("listings and walks", [CREATE, RENAME],
     make_scan("walk", (PATH, FILE), (RENAMED_PATH, FILE), invoked_ms=40),
     make_scan("walk", (PATH, FILE), (RENAMED_PATH, FILE), invoked_ms=20)),
    ("listings and walks", [CREATE, OTHER_CREATE],
     make_scan("walk", (PATH, FILE), details={"server": 1}),
     make_scan("walk", (PATH, FILE), details={"server": 2})),
    ("max_staleness", [CREATE], make_lookup(PATH, 60, None, details=CACHED),
     make_lookup(PATH, 62, None, details=CACHED)),
    ("max_staleness", [CREATE], make_lookup(PATH, 20, None, details=CACHED, client="reader"),
     make_lookup(PATH, 20, None, details=CACHED, client="writer")),
    *[(name, EMPTY, replace(CREATE, workload=workload),
       replace(CREATE, workload=workload, entry=OTHER_FILE))
      for name, workload in (("batches", "batch"), ("fork", "fork"))],
    ("stable and unique ids", [CREATE], make_lookup(PATH, 20, FILE),
     make_lookup(PATH, 20, FILE._replace(id=9))),
    ("stable and unique ids", [CREATE], OTHER_CREATE,
     replace(OTHER_CREATE, entry=OTHER_FILE._replace(id=FILE.id))),
    ("if_version", [CREATE, UPDATE], replace(UPDATE, result="version_mismatch", entry=None),
     replace(UPDATE, token=75)),
    ("if_version", [CREATE, UPDATE], OTHER_CREATE,
     replace(OTHER_CREATE, entry=OTHER_FILE._replace(version=FILE.version))),
    ("backup is a cut across shards", [CREATE, OTHER_CREATE],
     make_scan("backup", (PATH, FILE), invoked_ms=0, duration_ms=100),
     make_scan("backup", (OTHER_PATH, OTHER_FILE), invoked_ms=0, duration_ms=100)),
    ("backup is a cut of each tree", TREE_WRITES,
     make_scan("backup", (f"{TREE}/b", DIRECTORY), (f"{TREE}/b/f", FILE)),
     make_scan("backup", (f"{TREE}/b", DIRECTORY), (f"{TREE}/a/f", FILE))),
    ("restore", [make_scan("final_walk", (PATH, FILE))],
     make_scan("restored_walk", (PATH, FILE._replace(id=9))),
     make_scan("restored_walk", (PATH, FILE._replace(mtime_ns=9)))),
    ("scan with a changed root", EMPTY, replace(INCOMPLETE_SCAN, result="not_found"),
     INCOMPLETE_SCAN),
    ("paths over 4,096 bytes", [make_operation("long_path", PATH, 0)],
     make_scan("restored_walk", (PATH, FILE)), make_scan("restored_walk")),
    ("P4 retry across migrations", [make_operation("migrate_back", "/flat/0", 0)],
     make_probe("retry", "ok", "ok"), make_probe("retry", "ok", "exists")),
    ("service with one faulty node", [make_operation("fault", "kill_node", 0, 1000)],
     replace(CREATE, details={"timeout_s": 10.0}),
     replace(UNKNOWN_CREATE, details={"timeout_s": 10.0})),
    *[(name, EMPTY, make_probe(workload, allowed, allowed),
       make_probe(workload, allowed, forbidden))
      for name, workload, allowed, forbidden in (
          ("P1 no answer without a majority", "minority", "unavailable", "ok"),
          ("P2 deposed leader", "deposed", "ok", "not_found"),
          ("grants", "grants", "permission_denied", "ok"),
          ("revocation", "revocation", "permission_denied", "ok"),
          ("ticket key rotation", "rotation", "ok", "unavailable"),
          ("new client with a paused seed", "seed", "ok", "unavailable"),
          ("fsspec without a majority", "fsspec", "unavailable", "not_found"),
          ("service without the controller", "majority", "ok", "unavailable"),
          ("recovery from damaged disks", "disk", "ok", "failed"),
          ("recovery and admin check", "recovery", "ok", "failed"))],
    *[(name,
       evidence + assign_workload(workload, CREATE, update, make_lookup(PATH, 200, UPDATED_FILE)),
       replace(correct, workload=workload), replace(doctored, workload=workload))
      for name, (workload, evidence) in REGISTER_CHECKS.items()
      for update, correct, doctored in REGISTER_CASES],
    *[(name, evidence + assign_workload(workload, CREATE),
       make_scan("list", (PATH, FILE), workload=workload), replace(doctored, workload=workload))
      for name, (workload, evidence) in FILE_CHECKS.items()
      for doctored in (make_scan("list"), make_scan("list", result="unavailable"),
                       make_lookup(PATH, 20, None))],
    ("listings and walks", [make_operation("mkdir", PATH, 10, token=74), RENAME],
     make_scan("list", (RENAMED_PATH, DIRECTORY)), make_scan("list")),
    ("P4 delay under overload",
     [*OVERLOAD, make_operation("client_counters", PATH, 0, details={"overloaded_count": 1})],
     replace(SLOW_WRITE, workload="overload"),
     replace(SLOW_WRITE, workload="overload", path=OTHER_PATH)),
    ("P4 delay under overload", OVERLOAD, replace(OVERLOAD[1], details={"max_write_pause_ms": 500}),
     replace(OVERLOAD[1], details={"max_write_pause_ms": 501})),
    *[(name, evidence, make_probe(workload, "permission_denied", "permission_denied"),
       make_probe(workload, "permission_denied", "ok"))
      for name, workload, evidence in (
          ("grants on relays", "relay_grants", RELAYING),
          ("host cache", "host_cache", [make_counters("host_cache")]))],
]


def make_objects(kind: str, invoked_ms: int, *objects: int) -> Operation:
    return make_operation(kind, "", invoked_ms, details={"objects": objects})


def make_trash_cycle(**details: Any) -> Operation:
    tree = [["/f", FILE]]
    return make_operation("trash_cycle", TREE, 0, details={
        "original": tree, "removal": "ok", "after_removal": "not_found", "trashed": [tree],
        "actions": ["restore", "purge"], "results": ["ok", "not_found"], "remaining_count": 0,
        "destinations": [tree, "not_found"], "trash_lookup": "not_found", **details})


def make_usage(entry_count: int) -> Operation:
    return make_operation("quota_usage", TREE, 0, details={
        "is_exact": True, "usage": [entry_count, 5], "walk_totals": [1, 5]})


def make_loss(invoked_ms: int, directory: str, *writes: Operation) -> list[Operation]:
    return [*(replace(each, workload="lost_majority", details={"file": PATH}) for each in writes),
            make_operation("lost_interval", "/", invoked_ms, 90, details={
                "lost_directories": [directory], "incoming_directory": "/incoming"})]


COLLECTED_CREATE, COLLECTED_DELETE = assign_workload("conditional", CREATE, DELETE)
DELIVERY = make_objects("read_garbage", 90, TOKEN)
RECOVERED_WALK = make_scan("recovered_walk", (PATH, FILE))
CASES += [
    *[("conditional writes", [COLLECTED_CREATE],
       replace(write, workload="conditional", details={"if_version": 1}),
       replace(write, workload="conditional", details={"if_version": 2}))
      for write in (DELETE, RENAME, UPDATE)],
    ("conditional writes", [COLLECTED_CREATE],
     replace(OTHER_CREATE, path=PATH, key="f", workload="conditional", details={"replace": True}),
     replace(OTHER_CREATE, path=PATH, key="f", workload="conditional")),
    *[("quota in one partition", assign_workload("exact_quota", CREATE),
       replace(OTHER_CREATE, key="f", workload="exact_quota", details={"quota": {name: usage + 1}}),
       replace(OTHER_CREATE, key="f", workload="exact_quota", details={"quota": {name: usage}}))
      for name, usage in (("entries", 1), ("bytes", TOKEN))],
    ("quota usage", EMPTY, make_usage(1), make_usage(2)),
    *[(name, EMPTY, make_probe(workload, "refused", "refused"),
       make_probe(workload, "refused", "ok"))
      for name, workload in (("quota across shards", "quota"),
                             ("recover-shard procedure", "recover_shard"))],
    *[("garbage has no live location", [COLLECTED_CREATE, COLLECTED_DELETE], DELIVERY, doctored)
      for doctored in (make_objects("read_garbage", 20, TOKEN),
                       make_objects("read_garbage", 90, 99))],
    ("garbage has no live location", [COLLECTED_CREATE, DELIVERY],
     make_objects("owned_locations", 100), make_objects("owned_locations", 100, TOKEN)),
    ("garbage is delivered", [COLLECTED_CREATE, make_objects("owned_locations", 100)],
     DELIVERY, make_objects("read_garbage", 90)),
    ("P3 unique names", TREE_WRITES,
     make_scan("backup", *((path, DIRECTORY._replace(mtime_ns=9)) for path in ("/../a", "/../b"))),
     make_scan("backup", (f"{TREE}/a", DIRECTORY), ("/../a", DIRECTORY))),
    ("garbage delay", [DELIVERY], make_objects("garbage_delay", 80, TOKEN),
     make_objects("garbage_delay", 95, TOKEN)),
    ("P4 paused destination", [make_operation("paused_destination", "", 0)],
     replace(CREATE, workload="paused_destination"),
     replace(SLOW_WRITE, workload="paused_destination")),
    ("garbage acknowledgements", [DELIVERY], make_objects("acknowledge_garbage", 90, TOKEN),
     make_objects("acknowledge_garbage", 80, TOKEN)),
    *[("trash, restore and purge", EMPTY, make_trash_cycle(), doctored) for doctored in (
        make_trash_cycle(results=["ok", "ok"]), make_trash_cycle(trashed=[]),
        make_trash_cycle(destinations=[[["/f", UPDATED_FILE]], "not_found"]))],
    ("recover-shard keeps other data", make_loss(1000, "/flat/0", CREATE),
     RECOVERED_WALK, make_scan("recovered_walk")),
    ("recover-shard keeps other data", make_loss(0, "/flat/0", CREATE, RENAME),
     make_scan("recovered_walk", (RENAMED_PATH, FILE)), RECOVERED_WALK),
    ("recover-shard keeps other data", [*make_loss(0, "/flat/0", CREATE, DELETE), DELIVERY],
     make_scan("recovered_walk"), RECOVERED_WALK),
]


@pytest.mark.parametrize("name, prefix, correct, doctored", CASES, ids=[case[0] for case in CASES])
def test_check_rejects_only_doctored_history(name: str, prefix: list[Operation],
                                             correct: Operation, doctored: Operation) -> None:
    assert CHECKS[name]([*prefix, correct]).status == "passed"
    assert CHECKS[name]([*prefix, doctored]).status == "VIOLATED"


def test_every_check_has_doctored_history() -> None:
    assert {case[0] for case in CASES} == set(CHECKS)


@pytest.mark.parametrize("name", CHECKS)
def test_empty_history_is_inconclusive(name: str) -> None:
    assert CHECKS[name]([]).status == "INCONCLUSIVE"


@pytest.mark.parametrize("name", REGISTER_CHECKS | FILE_CHECKS)
def test_unused_mechanism_is_inconclusive(name: str) -> None:
    workload, evidence = (REGISTER_CHECKS | FILE_CHECKS)[name]
    operations = assign_workload(workload, CREATE, make_scan("list", (PATH, FILE)))
    assert CHECKS[name](evidence + operations).status == "passed"
    assert CHECKS[name](evidence[1:] + operations).status == "INCONCLUSIVE"


def test_check_without_evidence_fails_the_run(tmp_path: Path) -> None:
    (tmp_path / "core").mkdir()
    HistoryWriter(tmp_path / "core", "history").append(CREATE)
    result = subprocess.run([Path(__file__).with_name("run"), "--check", tmp_path], text=True,
                            capture_output=True)
    assert "INCONCLUSIVE" in result.stdout and "VIOLATED" not in result.stdout
    assert result.returncode == 1


def test_slow_write_during_control_stall_is_no_violation() -> None:
    history = [*MIGRATION, SLOW_WRITE, make_operation("stall", "", 100, 300)]
    assert CHECKS["P4 write delay"](history).status == "host stalled"


@pytest.mark.parametrize("lookup_us", [100, 5000])
def test_isolation_with_stalled_control_is_no_violation(lookup_us: int) -> None:
    history = [make_window("pause", False, 100), make_window("pause", True, lookup_us, 2000)]
    assert CHECKS["P5 paused shard"](history).status == "host stalled"


def test_known_issue_excuses_only_a_violation_of_its_own_check() -> None:
    known_issue = "P5 overloaded shard"
    assert not has_failure({known_issue: "VIOLATED"}, known_issue)
    assert has_failure({known_issue: "INCONCLUSIVE"}, known_issue)
    assert has_failure({known_issue: "passed", "P5 paused shard": "VIOLATED"}, known_issue)
