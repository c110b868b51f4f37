"""The abstract test suite of fsspec. scripts/test-python-libraries installs a release with it."""

import fsspec
import pytest

import ridgeway.fsspec  # noqa: F401

abstract = pytest.importorskip("fsspec.tests.abstract")
pytest.importorskip("fsspec", minversion="2024.12")


class TestRidgewayFileSystem(abstract.AbstractCopyTests, abstract.AbstractGetTests,
                             abstract.AbstractPutTests, abstract.AbstractOpenTests,
                             abstract.AbstractPipeTests, abstract.AbstractFixtures):
    @pytest.fixture
    def fs(self, cluster):
        return fsspec.filesystem("ridgeway", config=cluster.config_path,
                                 object_store=cluster.directory.parent / "objects")

    @pytest.fixture
    def fs_path(self, directory):
        return directory
