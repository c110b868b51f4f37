"""Fixtures for tests with the programs of two releases. scripts/test-upgrade runs them."""

import sys
from pathlib import Path

import pytest

sys.path.append(str(Path(__file__).resolve().parents[1] / "cluster"))
pytest.register_assert_rewrite("background_clients", "mixed_cluster")


def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    """Keeps the tests whose mark `upgrades_from` has the previous release. The default is 0.2.0."""
    from mixed_cluster import PREVIOUS

    def is_selected(item: pytest.Item) -> bool:
        mark = item.get_closest_marker("upgrades_from")
        return PREVIOUS.version in (mark.args if mark else ["0.2.0"])

    config.hook.pytest_deselected(items=[item for item in items if not is_selected(item)])
    items[:] = filter(is_selected, items)


@pytest.fixture(autouse=True)
def host_cache_directory(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """Keeps the tickets and routes of the test clusters out of the user's cache."""
    monkeypatch.setenv("RIDGEWAY_CACHE_DIRECTORY", str(tmp_path))
