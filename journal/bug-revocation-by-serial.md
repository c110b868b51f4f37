# `revoke --serial` accepted mistyped serials, and missed those of former nodes

**Found by** the tester of the manual's caveats, a model.

**Symptoms.** With one wrong digit, the command exited with 0 and revoked nothing. With the serial of a removed node, it kept the ticket keys that the
node held.

**Cause.** Credentials are issued offline, and a serial was a random number. The cluster knew only the serials that its members used last.

**Fix.** A new serial has a checksum modulo 97, and its last digit tells whether it is a node's. Old serials must stay revocable, and are any odd
number below 2^63. So new ones have 20 digits of which the last two are even, and no single mistake turns one into an old one. For old serials, each
node's record keeps the last eight that it used.

**Not solved.** A mistyped old serial gets only the warning, and one of a node that was removed before the upgrade is not recognized.

**Tests.** `test_mistyped_serial_is_refused` and `RevocationTest.SerialOfARemovedNodeReplacesTheTicketKeys`.

**Cost.** A serial has 52 random bits instead of 62, and no longer fits a signed 64-bit integer.
