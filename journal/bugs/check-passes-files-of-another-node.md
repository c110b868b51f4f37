# A check passed another node's files, and the start then discarded the log

Found by a model as tester.

**Symptom.** `log.manifest` of one node was copied over those of two others. `admin check` and SIGTERM reported nothing, and both nodes then renamed their intact logs to `discarded-*`.

**Cause.** The check of an atomic file verified only that it matched its own checksum. So it also passed another node's `identity` or `cluster-map`, and a file of a later format. The start took a valid manifest for the right one.

**Fix.** `AtomicFileChecker` remembers the checksums that the process has started with or written, and the check compares them. That is one rule for the three files, and parses none of them.
A snapshot must likewise have the position that the replica has stored, except after a cancelled write, which may have published its file.

A start that finds a corrupt log now tries the salt of each checkpoint that names this node, and ignores packed segments that the salt cannot read. With a checkpoint's salt, the replicas recover as after the loss of the manifest.
It does not try that with the manifest's own salt, since the manifest is what shows a missing segment. An `identity` that no checkpoint names is restored from the log.

**Cost.** Four reads of 8 bytes beside each write of such a file, and one of 256 KiB at a start. A corrupt log is read up to twice before it is discarded.

**Tests.** `RepairsValidFilesThatAreNotItsOwn`, `SmallFilesOfAnotherNodeLoseNothing`, `PackedSegmentsOfAnotherLogAreIgnored`.
