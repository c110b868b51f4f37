"""One directory on each shard, for requests that must reach a known shard."""

from .context import Context


def get_probe_directory(shard: int) -> str:
    return f"/probe-{shard}"


def create_directory_on_shard(context: Context, path: str, shard: int) -> None:
    context.open_client("setup").call("mkdir", path)
    context.cluster.run_command("admin", "migrate", path, "--to", shard)


def pin_probe_directory(context: Context, shard: int) -> str:
    """Migrates the directory to `shard`, where the balancer leaves it for a minute."""
    path = get_probe_directory(shard)
    context.cluster.run_command("admin", "migrate", path, "--to", shard)
    return path
