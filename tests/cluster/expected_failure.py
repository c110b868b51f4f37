"""Support for tests that are marked with `xfail(raises=AssertionError)`."""

import contextlib


@contextlib.contextmanager
def convert_setup_assertions():
    """Raises RuntimeError for an AssertionError, which would count as the expected failure."""
    try:
        yield
    except AssertionError as error:
        raise RuntimeError(f"the test's setup failed: {error}") from error
