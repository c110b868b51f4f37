"""The client of Ridgeway, a replicated metadata service: given a path, it says where the data is.

    client = ridgeway.Client("cluster/client.toml")
    client.create("/f", size=5, locations=[(17, 991)])
    client.lookup("/f").locations
"""

from ridgeway._async_client import AsyncClient
from ridgeway._client import Client
from ridgeway._errors import (CursorExpiredError, OutcomeUnknownError, UnavailableError,
                              VersionMismatchError)
from ridgeway._native import Entry, __version__
from ridgeway._types import (Change, ChangeBatch, DiskUsage, GarbageBatch, Layout, Location, Page,
                             Quota, Statistics, TrashedTree)

__all__ = [
    "AsyncClient",
    "Change",
    "ChangeBatch",
    "Client",
    "CursorExpiredError",
    "DiskUsage",
    "Entry",
    "GarbageBatch",
    "Layout",
    "Location",
    "OutcomeUnknownError",
    "Page",
    "Quota",
    "Statistics",
    "TrashedTree",
    "UnavailableError",
    "VersionMismatchError",
    "__version__",
]
