# A client's wrong clock made an outdated export look current

**Found by** a model as tester.

**Symptom.** An export from a host whose clock was 10 minutes ahead was imported after its data had been freed and forgotten, with status 0.

**Cause.** `export` dated its file by its host's clock, and `import` subtracted the shards' ages from its own.

**Fix.** Both use the cluster's issue time, which also dates the releases. If the node does not know that, the export gets no date. For a listing, whose mtime may come from any clock, the import uses the later of the two clocks.

**Cost.** One route query for an export to a file, and for a guarded import.

**Test.** `test_wrong_client_clock_makes_no_export_current`.
