"""Cases in which `credentials revoke` wrongly reports success."""

import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="any odd number of 33 to 63 bits may be a serial of an earlier release")
def test_short_serial_that_was_never_issued_is_refused(cluster):
    cluster.run("credentials", "revoke", "--serial", 2**62 + 11, expected_status=1)
