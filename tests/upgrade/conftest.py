"""Fixtures for tests with the programs of two releases. scripts/test-upgrade runs them."""

import sys
from pathlib import Path

import pytest

sys.path.append(str(Path(__file__).resolve().parents[1] / "cluster"))
pytest.register_assert_rewrite("background_clients", "mixed_cluster")


@pytest.fixture(autouse=True)
def host_cache_directory(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """Keeps the tickets and routes of the test clusters out of the user's cache."""
    monkeypatch.setenv("RIDGEWAY_CACHE_DIRECTORY", str(tmp_path))
