"""A client with restricted credentials, and their revocation."""

import time
from pathlib import Path

from ..history import TIMEOUT_RESULTS
from .client import RecordingClient
from .context import Context
from .network import get_node_port

# The name of the directory without a grant starts with that of the writable one.
WRITABLE, READABLE, FORBIDDEN = GRANT_DIRECTORIES = ("/grant", "/read-only", "/grant-not")
REVOCATION_DELAY_S = 2.0  # The documents state no bound.


def issue_credentials(context: Context, name: str = "restricted", writable: str = WRITABLE,
                      readable: str = READABLE) -> Path:
    """Returns the client configuration. The credentials are beside it, with the suffix .pem."""
    config = context.directory / f"{name}.toml"
    seeds = [f"--seed=127.0.0.1:{get_node_port(node)}" for node in context.cluster.nodes]
    context.cluster.run_command(
        "credentials", "issue", "--ca", context.cluster.directory / "credentials/ca.pem",
        "--name", name, "--write", writable, "--read", readable, *seeds,
        "--output", config.with_suffix(".pem"), "--client-config", config)
    return config


def open_restricted_client(context: Context, workload: str, timeout_s: float) -> RecordingClient:
    return RecordingClient(context.directory / "restricted.toml", context.writer, workload,
                           timeout_s)


def run_restricted_client(context: Context) -> None:
    client = open_restricted_client(context, "grants", 1.0)
    allowed = ["ok", *TIMEOUT_RESULTS]
    denied = ["permission_denied", *TIMEOUT_RESULTS]
    for tick in context.generate_ticks(0.2):
        path = f"{WRITABLE}/{tick}"
        client.call("create", path, allowed_results=allowed)
        client.call("lookup", f"{READABLE}/file", allowed_results=allowed)
        client.call("lookup", f"{FORBIDDEN}/file", allowed_results=denied)
        client.call("lookup", f"{FORBIDDEN}/absent", allowed_results=denied)
        for directory in (READABLE, FORBIDDEN):
            client.call("create", f"{directory}/{tick}", allowed_results=denied)
            client.call("update", f"{directory}/file", allowed_results=denied)
            client.call("remove_tree", directory, allowed_results=denied)
            client.call("rename", path, destination=f"{directory}/{tick}", allowed_results=denied)
            client.call("rename", f"{directory}/file", destination=f"{path}-moved",
                        allowed_results=denied)


def record_revocation(context: Context) -> None:
    """The revoked credentials fail for a connected client and a new one, also after a restart."""
    client = open_restricted_client(context, "revocation", 3.0)
    path = f"{READABLE}/file"
    client.call("lookup", path, allowed_results=["ok"])
    context.cluster.run_command("credentials", "revoke", context.directory / "restricted.pem")
    time.sleep(REVOCATION_DELAY_S)
    refused = ["permission_denied", "unavailable"]
    client.call("lookup", path, allowed_results=refused)
    context.cluster.stop_nodes(context.cluster.nodes)
    context.cluster.start_nodes(context.cluster.nodes)
    context.cluster.wait_until_settled()
    for revoked_client in (client, open_restricted_client(context, "revocation", 3.0)):
        revoked_client.call("lookup", path, allowed_results=refused)
