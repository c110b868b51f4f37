# The removal checker did not know an import's release file

**Found by** two combination seeds, 54 and 138: `.ridgeway-moving-*/released-* has vanished without a call that removes it`.

**Cause.** The checker was wrong. `import --update` queues abandoned locations by creating and deleting such a file, and the checker knew only the clients' calls, clones and mirrors.

**Fix.** It accepts the removal of a file with that name in that directory. The checkers of releases and deliveries still judge its locations.

**Test.** Later changes had shifted both seeds, so the fix was tried on the tree in which they had failed. Both ranges then passed.
