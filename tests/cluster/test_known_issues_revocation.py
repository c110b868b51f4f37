"""Cases in which `credentials revoke` wrongly reports success."""

import pytest

from expected_failure import convert_setup_assertions
from test_revocation import block_map_writes


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="any odd number of 33 to 63 bits may be a serial of an earlier release")
def test_short_serial_that_was_never_issued_is_refused(cluster):
    cluster.run("credentials", "revoke", "--serial", 2**62 + 11, expected_status=1)


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a node's refusal of the command's own credentials counts as stored")
def test_revocation_of_own_credentials_fails_until_it_is_stored(create_cluster, tmp_path):
    with convert_setup_assertions():
        cluster = create_cluster(node_count=1)
        config_path = cluster.issue_config(tmp_path, "leaving", "--role", "admin")
        block_map_writes(cluster, 1)
    result = cluster.run("--config", config_path, "credentials", "revoke",
                         config_path.with_suffix(".pem"), "--timeout", 60, expected_status=None)
    assert result.returncode != 0
