# A client joined the fragments of two replies

**Found by** the runtime tester, by reading, and reproduced by the connector tester. Both are models.

**Symptom.** After a lost datagram and a restart of the node, a lookup returned 34 locations of another file.

**Cause.** A partial reply stayed until 32 others displaced it, and fragments were matched by a 32-bit id, which wraps and starts at random.

**Fix.** The fragments of a reply have consecutive 96-bit nonces, which never repeat. The client now compares those too. An expiry alone would only
have made the fault rarer.

**Test.** `ReassemblerTest.DoesNotJoinTwoRepliesWithTheSameId`.

**Cost.** None on the wire.
