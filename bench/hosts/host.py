"""What `prepare` stores on a host, and how the later steps run programs."""

from __future__ import annotations

import dataclasses
import json
import os
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

BUNDLE_DIRECTORY = Path(__file__).resolve().parents[2]
NODE_BASE_PORT = 7000
ECHO_PORT = 6999
SEED_COUNT = 3

Value = TypeVar("Value")


class StepError(Exception):
    """Ends the step with this message and exit status 1."""


@dataclasses.dataclass(frozen=True)
class Host:
    directory: Path
    name: str
    servers: list[str]
    generators: list[str]

    @staticmethod
    def load(directory: Path) -> Host:
        path = directory / "host.json"
        if not path.exists():
            raise StepError(f"{path} does not exist; run the step `prepare` first")
        return Host(directory, **json.loads(path.read_text()))

    def save(self) -> None:
        fields = {"name": self.name, "servers": self.servers, "generators": self.generators}
        (self.directory / "host.json").write_text(json.dumps(fields))

    @property
    def is_server(self) -> bool:
        return self.name in self.servers

    @property
    def is_generator(self) -> bool:
        return self.name in self.generators

    @property
    def is_first_generator(self) -> bool:
        return self.name == self.generators[0]

    @property
    def seeds(self) -> list[str]:
        return [f"{server}:{NODE_BASE_PORT}" for server in self.servers[:SEED_COUNT]]

    @property
    def config_path(self) -> Path:
        return self.directory / "client.toml"

    @property
    def node_directory(self) -> Path:
        return self.directory / "nodes"

    @property
    def record_directory(self) -> Path:
        """Holds the logs, samples and results that `collect` copies."""
        return self.directory / "records"

    def run_client(self, *arguments: Any) -> Any:
        """Returns the JSON output of a `ridgeway` command."""
        return json.loads(run_program("ridgeway", *arguments, "--json", "--config",
                                      self.config_path))


def make_command(program: str, *arguments: Any) -> list[str]:
    return [str(BUNDLE_DIRECTORY / "bin" / program), *map(str, arguments)]


def run_program(program: str, *arguments: Any, allowed_statuses: tuple[int, ...] = (0,)) -> str:
    """Returns the standard output."""
    process = subprocess.run(make_command(program, *arguments), capture_output=True, text=True)
    if process.returncode not in allowed_statuses or (process.returncode and not process.stdout):
        raise StepError(f"{program} {arguments[0]} exited with status {process.returncode}: "
                        f"{process.stderr.strip()}")
    return process.stdout


def run_logged_program(log_path: Path, program: str, *arguments: Any) -> None:
    """Appends both outputs to `log_path`, which shows the progress meanwhile."""
    with log_path.open("a") as log:
        status = subprocess.run(make_command(program, *arguments), stdout=log,
                                stderr=log).returncode
    if status != 0:
        last_lines = log_path.read_text(errors="replace").splitlines()[-1:]
        raise StepError(f"{program} {arguments[0]} exited with status {status}; {log_path} ends "
                        f"with: {''.join(last_lines)}")


def wait_until(predicate: Callable[[], Value | None], description: str, timeout_s: float) -> Value:
    """Returns the first true result of `predicate`."""
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()):
        if time.monotonic() >= deadline:
            raise StepError(f"timeout after {timeout_s:g} s: {description}")
        time.sleep(0.2)
    return result


def append_record(path: Path, record: dict[str, Any]) -> None:
    """Appends one line of JSON with a single write, so that a reader never sees a part of it."""
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)
    try:
        os.write(descriptor, json.dumps(record, separators=(",", ":")).encode() + b"\n")
    finally:
        os.close(descriptor)
