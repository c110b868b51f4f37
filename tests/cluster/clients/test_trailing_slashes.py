"""A path with a trailing slash never names a file, also in calls that take several requests."""

import asyncio

import pytest

import ridgeway


@pytest.mark.parametrize("suffix", ["/", "/."])
def test_get_seal(cluster, directory, suffix):
    client = ridgeway.Client(cluster.config_path, timeout=60)
    client.create(f"{directory}/file")
    seal_id = client.seal_tree(directory)
    assert client.get_seal(directory + suffix) == seal_id
    with pytest.raises(NotADirectoryError):
        client.get_seal(f"{directory}/file{suffix}")


def test_update_of_a_directory_that_a_file_replaces(cluster, directory):
    """The update takes two requests. The other calls mostly run between them."""
    async def update_replaced_directories():
        async with ridgeway.AsyncClient(cluster.config_path, timeout=60) as client:
            for index in range(20):
                await client.mkdir(path := f"{directory}/{index}")
                await asyncio.gather(client.update(f"{path}/", mtime_ns=7), client.rmdir(path),
                                     client.create(path), return_exceptions=True)
            return [entry async for entry in client.list(directory) if entry.type == "file"]

    files = asyncio.run(update_replaced_directories())
    assert files and all(file.mtime_ns != 7 for file in files)
