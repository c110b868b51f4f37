"""Plain values that the clients accept and return."""

import os
from collections.abc import Iterable
from typing import TYPE_CHECKING, Any, Literal, NamedTuple, Optional, Union

if TYPE_CHECKING:
    from ridgeway._native import Entry

Path = Union[str, bytes, "os.PathLike[str]", "os.PathLike[bytes]"]
Locations = Optional[Iterable[tuple[int, int]]]
NewFile = Union[Path, tuple[Path, int], tuple[Path, int, Locations], tuple[Path, dict[str, Any]]]
FileUpdate = tuple[Path, dict[str, Any]]
Part = Optional[tuple[int, int]]  # The index and the count.
UserAttributes = Optional[dict[str, bytes]]
LayoutKind = Literal["copies", "concatenation", "stripes"]


class Layout(NamedTuple):
    """How the objects of a file make up its contents.

    With "stripes" and N locations, block B of `stripe_bytes` is block B // N of the object B % N.
    """

    kind: LayoutKind
    stripe_bytes: int = 0


LayoutArgument = Union[Layout, LayoutKind, None]


class Page(NamedTuple):
    """Some children of a directory. `cursor` leads to the next page, or is None at the end."""

    entries: list["Entry"]
    cursor: Optional[bytes]


class Location(NamedTuple):
    """One object on one storage server."""

    server: int
    object: int


class GarbageBatch(NamedTuple):
    """Locations that no file has any more. Any client of the cluster can acknowledge the batch."""

    locations: list[Location]
    receipt: bytes


class Change(NamedTuple):
    """One write that has changed the namespace. The paths are bytes if the call's `path` was."""

    kind: Literal["create", "mkdir", "update", "delete", "rmdir", "rename", "remove_tree"]
    path: Any
    destination: Any  # None except for "rename".
    entry: "Entry"  # After the write, or the one that it removed.
    credential: Optional[str]  # None for a purge by the cluster itself, and in a watch.
    time_ns: Optional[int]  # Likewise. By the cluster's clock, for information only.


class ChangeBatch(NamedTuple):
    """Any client of the cluster can continue from `cursor`, which is ASCII."""

    changes: list[Change]
    cursor: bytes


class DiskUsage(NamedTuple):
    """Everything below a directory, without the directory itself."""

    file_count: int
    directory_count: int
    size_bytes: int


class TrashedTree(NamedTuple):
    """A removed directory that can still be restored."""

    id: str
    path: str  # Before the removal.
    removed_at_ns: int
    removed_by: str  # The name of a credential.
    trash_path: str  # Where lookup, list, walk, get_disk_usage and update find it now.


class Quota(NamedTuple):
    """A directory's limits, of which one may be None, and the usage of everything below it."""

    entry_limit: Optional[int]
    byte_limit: Optional[int]
    entry_count: int
    size_bytes: int
    is_exact: bool


class Statistics(NamedTuple):
    """Counted since the client was created, or since the fork in a child."""

    request_count: int
    attempt_count: int
    timeout_count: int
    redirect_count: int
    not_leader_count: int
    overloaded_count: int
    route_query_count: int
    cache_hit_count: int
