"""A reader of backup files, written from docs/formats.md."""

import io
import struct
import subprocess
from pathlib import Path

from ..history import Entry

HEADER = b"RWBACKUP" + struct.pack("<I", 2)
PARENT_RECORD, DIRECTORY_RECORD, FILE_RECORD, METADATA_RECORD, QUOTA_RECORD = range(5)


def read_varint(stream: io.BytesIO) -> int:
    value = shift = 0
    while (byte := stream.read(1)[0]) >= 0x80:
        value |= (byte & 0x7F) << shift
        shift += 7
    return value | byte << shift


def join_blocks(frame: io.BytesIO) -> bytes:
    blocks = []
    while size := struct.unpack("<I", frame.read(4))[0]:
        blocks.append(frame.read(size))
    return b"".join(blocks)


def read_backup(path: Path) -> list[tuple[str, Entry]]:
    contents = path.read_bytes()
    if not contents.startswith(HEADER):
        raise ValueError(f"{path} starts with {contents[:len(HEADER)]!r}, expected {HEADER!r}")
    frame = subprocess.run(["zstd", "-dc"], input=contents[len(HEADER):], capture_output=True,
                           check=True).stdout
    records = io.BytesIO(join_blocks(io.BytesIO(frame)))
    entries = []
    parent = ""
    while kind := records.read(1):
        first_field = records.read(read_varint(records))
        if kind[0] in (METADATA_RECORD, QUOTA_RECORD):
            continue
        name = first_field.decode()
        if kind[0] == PARENT_RECORD:
            parent = name.rstrip("/")
            continue
        mtime_ns, = struct.unpack("<q", records.read(8))
        entry = Entry(0, "directory", 0, mtime_ns, 0, [])
        if kind[0] == FILE_RECORD:
            entry = entry._replace(type="file", size=read_varint(records), locations=[
                [read_varint(records), read_varint(records)] for _ in range(read_varint(records))])
        entries.append((f"{parent}/{name}", entry))
    return entries
