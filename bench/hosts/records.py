"""The archive of one host's records: `collect` writes it, and `summarize` reads those of all."""

from __future__ import annotations

import collections
import dataclasses
import json
import re
import tarfile
from argparse import Namespace
from pathlib import Path
from typing import Any

from .host import Host, StepError

ARCHIVE_SUFFIX = ".records.tar.xz"
MAX_LINES_PER_EVENT = 200
EVENT_NAME = re.compile(r"\bevent=(\w+)")


def collect_records(host: Host, options: Namespace) -> None:
    """Writes one small archive with the results, the samples and the latest log events."""
    latest_lines: dict[str, collections.deque[str]] = collections.defaultdict(
        lambda: collections.deque(maxlen=MAX_LINES_PER_EVENT))
    event_counts: collections.Counter[str] = collections.Counter()
    for line in sorted(f"{line.rstrip()} node={path.parent.name}\n"
                       for path in host.node_directory.glob("node-*/ridgewayd.log")
                       for line in path.read_text(errors="replace").splitlines()):
        event = match[1] if (match := EVENT_NAME.search(line)) else "other"
        latest_lines[event].append(line)
        event_counts[event] += 1
    (host.record_directory / "events.log").write_text(
        "".join(sorted(line for lines in latest_lines.values() for line in lines)))
    (host.record_directory / "event-counts.json").write_text(json.dumps(event_counts))
    options.output_directory.mkdir(parents=True, exist_ok=True)
    with tarfile.open(options.output_directory / f"{host.name}{ARCHIVE_SUFFIX}", "w:xz") as archive:
        for path in [host.directory / "host.json", *host.record_directory.iterdir()]:
            archive.add(path, path.name)


@dataclasses.dataclass
class HostRecords:
    files: dict[str, bytes]

    def parse_json(self, name: str) -> Any:
        return json.loads(self.files[name])

    def parse_json_lines(self, name: str) -> list[Any]:
        """Omits the lines that a power loss has damaged."""
        return [json.loads(line) for line in self.files.get(name, b"").splitlines()
                if line.startswith(b"{") and line.endswith(b"}") and b"\0" not in line]


def read_archives(directories: list[Path]) -> dict[str, HostRecords]:
    """Returns the records by host name. A later directory's archive replaces an earlier one's."""
    paths = {path.name.removesuffix(ARCHIVE_SUFFIX): path
             for directory in directories for path in directory.rglob(f"*{ARCHIVE_SUFFIX}")}
    if not paths:
        raise StepError(f"no *{ARCHIVE_SUFFIX} below {', '.join(map(str, directories))}")
    records = {}
    for host_name, path in paths.items():
        with tarfile.open(path) as archive:
            records[host_name] = HostRecords({member.name: file.read() for member in archive
                                              if (file := archive.extractfile(member))})
    return records
