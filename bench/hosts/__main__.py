"""Runs one step of a benchmark on this host.

Give every host the same step at about the same time. A step does nothing on a host that has no part
in it. Options after `--` go to `ridgeway host configure` or `ridgeway-bench`.
"""

from __future__ import annotations

import argparse
import re
import sys
from collections.abc import Callable
from pathlib import Path

from .host import Host, StepError
from .ledger import record_ledger, verify_ledger
from .processes import prepare_host, start_nodes, stop_host, wait_for_cluster
from .records import collect_records
from .samples import record_samples
from .summary import summarize_records
from .workloads import load_namespace, run_echo, run_workload


def parse_name(text: str) -> str:
    if not re.fullmatch(r"\w[\w.-]*", text):
        raise argparse.ArgumentTypeError(f"{text!r} must consist of letters, digits, _, . and -")
    return text


def parse_hosts(text: str) -> list[str]:
    return [parse_name(name.strip()) for name in text.split(",")]


def parse_count(text: str) -> int:
    if not text.isdecimal() or int(text) == 0:
        raise argparse.ArgumentTypeError(f"{text!r} is not a positive integer")
    return int(text)


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="run-step", description=__doc__)
    parser.add_argument("--directory", type=lambda text: Path(text).resolve(), default=Path.cwd(),
                        help="this host's files; default: the working directory")
    subparsers = parser.add_subparsers(dest="step", required=True, metavar="STEP")

    def add_step(name: str, function: Callable[..., None]) -> argparse.ArgumentParser:
        step = subparsers.add_parser(name, help=function.__doc__, description=function.__doc__)
        step.set_defaults(function=function)
        return step

    step = add_step("prepare", prepare_host)
    step.add_argument("--host", type=parse_name, required=True, help="this host, as in the lists")
    for option in ("--servers", "--generators"):
        step.add_argument(option, type=parse_hosts, required=True,
                          help="host names or IPv4 addresses, separated by commas")
    step.add_argument("--raise-socket-buffers", action="store_true",
                      help="raise net.core.rmem_max and wmem_max to 4 MiB; needs root")

    step = add_step("start", start_nodes)
    step.add_argument("--nodes", type=parse_count, default=1, help="on each server; default: 1")
    step.add_argument("--domains", type=parse_count,
                      help="server I is in failure domain I modulo this; default: one for each")
    step.add_argument("--data-directory", type=Path, help="default: below --directory")

    step = add_step("wait", wait_for_cluster)
    step.add_argument("--timeout", type=parse_count, default=120, help="seconds; default: 120")
    step.add_argument("--entries", type=parse_count, help="wait for the load of this namespace")

    load = add_step("load", load_namespace)
    echo, run = add_step("echo", run_echo), add_step("run", run_workload)
    record, verify = add_step("record", record_ledger), add_step("verify", verify_ledger)
    for step in (echo, run, record, verify):
        step.add_argument("name", type=parse_name, help="names the records; use it only once")
    for step in (echo, run, record):
        step.add_argument("--duration", type=float, default=30, help="seconds; default: 30")
    for step, delay_s in ((echo, 2), (run, 15)):
        step.add_argument("--rate", type=parse_count, required=True, help="of all generators")
        step.add_argument("--start-delay", type=parse_count, default=delay_s,
                          help=f"seconds in which all generators get ready; default: {delay_s}")
    for step in (load, run):
        step.add_argument("--entries", type=parse_count, required=True)
    run.add_argument("--workload", default="peak", help="default: peak")

    add_step("collect", collect_records).add_argument("output_directory", type=Path)
    add_step("stop", stop_host)
    add_step("sample", record_samples)

    step = add_step("summarize", summarize_records)
    step.add_argument("directories", type=Path, nargs="+", help="searched for the archives")
    step.add_argument("--run", action="append", help="print only this run (repeatable)")
    step.add_argument("--no-windows", action="store_true")
    step.add_argument("--report-directory", type=Path, help="write each run's JSON report here")
    return parser


def main() -> None:
    arguments = sys.argv[1:]
    separator_index = arguments.index("--") if "--" in arguments else len(arguments)
    parser = create_parser()
    options = parser.parse_args(arguments[:separator_index])
    options.program_options = arguments[separator_index + 1:]
    if options.program_options and options.step not in ("start", "echo", "run"):
        parser.error(f"the step {options.step} takes no options after --")
    try:
        if options.step in ("prepare", "summarize"):
            options.function(options)
        else:
            options.function(Host.load(options.directory), options)
    except (StepError, OSError) as error:
        sys.exit(f"run-step {options.step}: {error}")


main()
