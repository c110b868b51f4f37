# `revoke --serial` accepted mistyped serials, and missed those of former nodes

**Found by** the tester of the manual's caveats, a model.

**Symptoms.** With one wrong digit, the command exited with 0 and revoked nothing. With the serial of a removed node, it kept the ticket keys that the
node held.

**Cause.** Credentials are issued offline, and a serial was a random number. The cluster knew only the serials that its members used last.

**Fix.** A new serial has a checksum modulo 97, and its last digit tells whether it is a node's. Old serials must stay revocable, and are any odd
number below 2^63. So new ones have 20 digits of which the last two are even, and no single mistake turns one into an old one. For old serials, each
node's record keeps the last eight that it used.

An old serial may also be that of a node that was removed before the upgrade, so the command treats each old one as a node's, and the ticket keys
are replaced.

**No fix is possible** for a mistyped old serial. Half of all mistakes give another odd number in the range, which the authority could have issued
offline to a client that has never connected. Neither the cluster nor the authority's file has a list. Refusing all of them would leave leaked
credentials whose file is gone irrevocable. So the command revokes the number and warns; `revoke FILE` is exact.

**Tests.** `test_mistyped_serial_is_refused`, `test_serial_of_an_earlier_release_retires_the_ticket_keys`,
`RevocationTest.SerialOfARemovedNodeReplacesTheTicketKeys`, and the expected failure in `test_known_issues_revocation.py`.

**Cost.** A serial has 52 random bits instead of 62, and no longer fits a signed 64-bit integer.
All clients fetch a new ticket after `revoke --serial` of an old serial.
