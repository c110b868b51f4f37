"""A path with a trailing slash never names a file, also in calls that take several requests."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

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
    client = ridgeway.Client(cluster.config_path, timeout=60)
    path = f"{directory}/entry"

    def alternate_types():
        for _ in range(100):
            client.mkdir(path)
            client.rmdir(path)
            client.create(path)
            client.delete(path)

    def update_directory():
        updated_types = set()
        while not alternation.done():
            with contextlib.suppress(FileNotFoundError, NotADirectoryError):
                updated_types.add(client.update(f"{path}/", mtime_ns=7).type)
        return updated_types

    with ThreadPoolExecutor(5) as executor:
        alternation = executor.submit(alternate_types)
        updates = [executor.submit(update_directory) for _ in range(4)]
    alternation.result()
    assert all(update.result() <= {"directory"} for update in updates)
