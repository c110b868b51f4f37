# Renames onto one name starved

Found by the namespace tester, a model.

**Symptom.** With 300 writers the median was 0.09 s, and 256 renames timed out.

**Cause.** A released lock went to the prepare that was logged next, usually a new one, while refused clients backed off. A
waiting write also lost to waiting prepares, which are not batched.

**Fix.** The destination runs such prepares one at a time, oldest first, and they wait instead of dying. The write batch is
flushed before a command is proposed again.

**Test.** `TransactionProgressTest.RenamesOntoOneNameStarveNeitherEachOtherNorOtherWrites`.

**Cost.** One hash table entry for each rename between shards.
