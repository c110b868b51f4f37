"""Gives a new object to a path, with the attributes of the file that it replaces."""

from __future__ import annotations

import functools
import posixpath
import random
import time
from typing import Any

from ridgeway import Client, Entry, Location, VersionMismatchError
from ridgeway._contents import GENERATION_ATTRIBUTE
from ridgeway._errors import is_refusal
from ridgeway._links import LinkFollower

# An attempt fails only if another write of the path has succeeded.
_MAX_ATTEMPT_COUNT = 1000
_BACKOFF_STEP_S = 0.001
_MAX_BACKOFF_S = 0.1

_random = random.SystemRandom()  # Leaves the program's seeded generator alone.


def get_inherited_attributes(entry: Entry | None) -> dict[str, Any]:
    """Returns arguments of Client.create. The layout describes only the objects of `entry`."""
    if entry is None or not entry._has_attributes:
        return {}
    user_attributes = {name: value for name, value in entry.user_attributes.items()
                       if name != GENERATION_ATTRIBUTE}
    return {"mode": entry.mode, "uid": entry.uid, "gid": entry.gid,
            "user_attributes": user_attributes or None}


def create_file(client: Client, path: str, size: int, locations: list[Location],
                **attributes: Any) -> Entry:
    """Creates missing parents too. Fails if `path` exists."""
    create = functools.partial(client.create, path, size, locations, **attributes)
    try:
        return create()
    except FileNotFoundError as error:
        if not is_refusal(error):
            raise
    client.mkdir(posixpath.dirname(path), parents=True, exist_ok=True)
    return create()


def replace_file(client: Client, path: str, size: int, locations: list[Location],
                 former: Entry) -> Entry:
    """Fails unless `path` still has the version of `former`. Needs feature version 6."""
    return client.create(path, size, locations, replace=True, if_version=former.version,
                         **get_inherited_attributes(former))


def overwrite_file(client: Client, path: str, size: int, locations: list[Location],
                   expected: Entry | None) -> Entry:
    """Creates or replaces the file to which `path` leads now. `expected` is only a guess of it."""
    for attempt_index in range(_MAX_ATTEMPT_COUNT):
        try:
            if expected is None:
                return create_file(client, path, size, locations)
            return replace_file(client, path, size, locations, expected)
        except (FileExistsError, FileNotFoundError, NotADirectoryError,
                VersionMismatchError) as error:
            if not is_refusal(error) or attempt_index == _MAX_ATTEMPT_COUNT - 1:
                raise
            is_mismatch = isinstance(error, VersionMismatchError)
        if attempt_index > 0:
            time.sleep(_random.uniform(0, min(attempt_index * _BACKOFF_STEP_S, _MAX_BACKOFF_S)))
        path, current = LinkFollower(client).resolve(path)
        if (is_mismatch and expected and current and current.version == expected.version
                and not current._has_attributes):
            # A cluster below feature version 6 has neither conditional creates nor attributes.
            return client.create(path, size, locations, replace=True)
        expected = current
    raise AssertionError("the last attempt returns or raises")
