"""A repeated option uses every value or is a usage error, in each command of each program."""

import re

import pytest

from help_text import list_commands, list_options
from local_cluster import run_program

PROGRAMS = ["ridgeway", "ridgeway-bench", "ridgewayd"]

# The parser of each of these accumulates its values.
REPEATABLE_OPTIONS = {
    "ridgeway create --location", "ridgeway update --location", "ridgeway import --ignore-field",
    "ridgeway admin events --kind", "ridgeway credentials issue --read",
    "ridgeway credentials issue --write", "ridgeway credentials issue --seed",
    "ridgeway host start --seed", "ridgeway host configure --seed",
    "ridgeway-bench run --echo-servers", "ridgeway-bench merge --affected-nodes",
    "ridgeway create --user-attribute", "ridgeway update --user-attribute",
    "ridgeway mkdir --user-attribute", "ridgeway ln --user-attribute",
    "ridgeway-bench verify --faults"}


def list_named_options(program):
    """Returns each option with its command. A global option comes with the first command."""
    commands = list_commands(program)
    options = [(command, option) for command in commands for option in list_options(*command)]
    options += [(commands[0], option) for option in list_options(program)]
    return [(command, option) for command, option in options if option.names[0].startswith("-")]


def get_example_values(option):
    if choices := re.search(r"\{(.*)\}", option.value_type):
        return choices[1].split(",")[:2]
    return ["3", "5"] if option.value_type else ["false", "true"]


@pytest.mark.parametrize("program", PROGRAMS)
def test_second_value_is_a_usage_error(program, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    options = [item for item in list_named_options(program) if not item[1].is_repeatable]
    assert len(options) >= 4
    accepted_options = []
    for command, option in options:
        first_value, second_value = get_example_values(option)
        name = option.names[-1]
        # --help takes effect after the values are checked, and keeps the command from running.
        result = run_program(*command, f"{name}={first_value}", f"{name}={second_value}", "--help",
                             expected_status=None)
        if result.returncode != 2 or not re.search(
                f"{name[2:]}(: At Most 1| was given a disallowed flag override)", result.stderr):
            accepted_options.append(" ".join([*command, name]))
    assert accepted_options == []


def test_only_known_options_are_repeatable():
    assert {" ".join([*command, option.names[0]]) for program in PROGRAMS
            for command, option in list_named_options(program)
            if option.is_repeatable} == REPEATABLE_OPTIONS


def test_second_serial_revokes_nothing(cluster, tmp_path):
    arguments = []
    for name in ("first", "second"):
        path = cluster.issue_config(tmp_path, name, "--read", "/").with_suffix(".pem")
        arguments += ["--serial", cluster.run_json("credentials", "show", path)["serial"]]
    cluster.run("credentials", "revoke", *arguments, expected_status=2)
    assert cluster.run_json("admin", "events", "--kind", "credential_revoked") == []


@pytest.mark.parametrize("arguments", ["--timeout 5 ls --timeout 6", "du -d 1 --depth 2"])
def test_other_position_or_name_is_the_same_option(cluster, arguments):
    cluster.run(*arguments.split(), expected_status=2)


def test_repeatable_options_use_every_value(cluster, directory, tmp_path):
    for command in ("create", "update"):
        entry = cluster.run_json(command, f"{directory}/a", "--location=1:2", "--locations=3:4")
        assert [location["server"] for location in entry["locations"]] == [1, 3]

    cluster.run("import", "--dry-run", "--ignore-field=bytes", "--ignore-field=server2", "-",
                stdin=b"path,bytes,server2\n/a,1,2\n")

    kinds = {"node_joined", "shard_created"}
    events = cluster.run_json("admin", "events", *[f"--kind={kind}" for kind in kinds])
    assert {event["kind"] for event in events} == kinds

    config_path = cluster.issue_config(tmp_path, "team", "--read=/a", "--read=/b", "--write=/c",
                                       "--write=/d", f"--seed=127.0.0.1:{cluster.get_node_port(2)}")
    identity = cluster.run_json("credentials", "show", config_path.with_suffix(".pem"))
    assert sorted(grant["prefix"] for grant in identity["grants"]) == ["/a", "/b", "/c", "/d"]
    assert config_path.read_text().count("127.0.0.1") == 2
