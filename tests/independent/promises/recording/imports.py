"""Imports and mirrors of a listing that keeps changing."""

import json
import random

from ..checking.imports import IMPORTED_ROOT
from ..history import SERVER_COUNT
from .client import generate_token
from .context import Context
from .trash import TIMEOUT_S

ADDED_FILE_COUNT = 100


def generate_path() -> str:
    return f"{IMPORTED_ROOT}/{random.choice(('', 'a/', 'a/b/', 'c/'))}{generate_token():x}"


def change_listing(tokens: dict[str, int]) -> dict[str, int]:
    """Removes a fifth of the files, renames as many, and lets two exchange their locations."""
    changed = {generate_path() if random.random() < 0.25 else path: token
               for path, token in tokens.items() if random.random() < 0.8}
    first, second = random.sample(list(changed), 2)
    changed[first], changed[second] = changed[second], changed[first]
    return changed


def run_importer(context: Context) -> None:
    """Each token is the size and the object of one file."""
    client, listing_path = context.open_client("import", TIMEOUT_S), context.directory / "listing"
    tokens: dict[str, int] = {}
    for tick in context.generate_ticks(0.3):
        is_mirror = bool(tokens) and tick % 3 != 0
        tokens = (change_listing(tokens) if is_mirror else tokens) | {
            generate_path(): generate_token() for _ in range(ADDED_FILE_COUNT)}
        listing_path.write_text("".join(
            json.dumps({"path": path, "size": token, "locations": [[token % SERVER_COUNT, token]]})
            + "\n" for path, token in tokens.items()))
        options = ("--mirror", IMPORTED_ROOT, "--expected-count", len(tokens),
                   "--max-removals", 10**6) if is_mirror else ()
        with context.record_interval("mirror" if is_mirror else "import", IMPORTED_ROOT,
                                     details={"tokens": tokens}):
            context.cluster.run_command("import", listing_path, *options)
        client.record_walk("imported_walk", IMPORTED_ROOT)
