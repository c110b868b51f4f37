"""An append keeps a file's objects, and adds one. Small ones are merged as in the mount."""

from __future__ import annotations

from collections.abc import Callable, Iterator
from typing import NamedTuple

from fsspec.spec import AbstractBufferedFile

from ridgeway import Entry, Location
from ridgeway.object_store import ObjectStore

# A merge makes the object of each byte this many times larger, so a byte is rarely copied.
_MERGE_FACTOR = 8
_MAX_MERGED_BYTES = 64 << 20
_UNLIMITED_MERGE_PART_COUNT = 512  # From here on, _MAX_MERGED_BYTES does not apply.
_MAX_LOCATION_COUNT = 1024

RangeReader = Callable[[int, int], bytes]


class KeptPrefix(NamedTuple):
    """The leading objects of a file that an append does not copy."""

    locations: list[Location]
    size: int


def read_blocks(read_range: RangeReader, start: int, end: int) -> Iterator[bytes]:
    block_bytes = AbstractBufferedFile.DEFAULT_BLOCK_SIZE
    for offset in range(start, end, block_bytes):
        yield read_range(offset, min(offset + block_bytes, end))


def count_kept_parts(part_sizes: list[int]) -> int:
    kept_count = len(part_sizes)
    total_bytes = largest_bytes = 0
    for index, size in reversed(list(enumerate(part_sizes))):
        total_bytes += size
        largest_bytes = max(largest_bytes, size)
        if total_bytes > _MAX_MERGED_BYTES and len(part_sizes) < _UNLIMITED_MERGE_PART_COUNT:
            break
        if largest_bytes <= total_bytes // _MERGE_FACTOR:
            kept_count = index
    return kept_count if kept_count < _MAX_LOCATION_COUNT else 0


def find_kept_prefix(store: ObjectStore, entry: Entry) -> KeptPrefix:
    """The prefix is empty unless the file is exactly the concatenation of its objects."""
    layout = entry.layout.kind if entry.layout else getattr(store, "layout", None)
    if layout == "concatenation" or (layout is None and len(entry.locations) == 1):
        try:
            sizes = [store.get_size(location) for location in entry.locations]
        except (OSError, KeyError, NotImplementedError):  # The copy reports a lasting error.
            return KeptPrefix([], 0)
        if sum(sizes) == entry.size:
            kept_count = count_kept_parts(sizes)
            return KeptPrefix(list(entry.locations[:kept_count]), sum(sizes[:kept_count]))
    return KeptPrefix([], 0)
