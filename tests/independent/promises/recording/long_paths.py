"""A path that directory renames have made longer than a client may send."""

from ..history import Operation
from .context import Context

CHAIN_COUNT = 4
CHAIN_NAMES = ["x" * 250] * 15  # Four chains take 15 KB, below the limit of 32 KiB.


def create_long_path(context: Context) -> None:
    """Moves each chain of directories below the last directory of the next one."""
    client = context.open_client("long_path")
    suffix = ""
    for index in range(CHAIN_COUNT):
        path = ""
        for name in (f"chain-{index}", *CHAIN_NAMES):
            path += f"/{name}"
            client.call("mkdir", path)
        if index > 0:
            client.call("rename", f"/chain-{index - 1}", destination=f"{path}/chain-{index - 1}")
        suffix = path + suffix
    context.writer.append(Operation("long_path", suffix))
