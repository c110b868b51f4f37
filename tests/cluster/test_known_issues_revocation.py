"""Cases in which `credentials revoke` wrongly reports success."""

import pytest

from expected_failure import convert_setup_assertions


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="any odd number of 33 to 63 bits may be a serial of an earlier release")
def test_short_serial_that_was_never_issued_is_refused(create_cluster):
    with convert_setup_assertions():
        status = create_cluster().run("credentials", "revoke", "--serial", 2**62 + 11,
                                      expected_status=None).returncode
        assert status in (0, 1)

    assert status == 1
