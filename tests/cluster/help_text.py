"""Reads the commands and options of the programs from their --help."""

import functools
import re
from dataclasses import dataclass

from local_cluster import run_program


@dataclass(frozen=True)
class Option:
    names: list[str]  # Without a leading "-" for a positional argument.
    value_type: str  # Empty for a flag.
    is_required: bool
    is_repeatable: bool


@functools.cache
def get_help_text(*command):
    return run_program(*command, "--help").stdout


def get_subcommands(*command):
    return re.findall(r"^  (\S+)", get_help_text(*command).partition("Subcommands:")[2], re.M)


def list_commands(*command):
    """Returns the commands at or below `command` that have no subcommands."""
    return [leaf for name in get_subcommands(*command)
            for leaf in list_commands(*command, name)] or [command]


def list_options(*command):
    text = get_help_text(*command).partition("Subcommands:")[0]
    rows = re.findall(r"^  (\S+) ?(\S*)(.*(?:\n   .*)*)", text, re.M)
    return [Option([name.partition("{")[0] for name in names.split(",")],
                   "" if value_type.endswith(":") else value_type,
                   "REQUIRED" in rest, "(repeatable)" in rest)
            for names, value_type, rest in rows if not names.endswith(("--help", "--version"))]
