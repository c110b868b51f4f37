# A clone failed if a path was within 41 bytes of the limit

- **Found by** a model as tester, on real processes.
- **How it showed.** `clone_tree("/v1", "/v2")` got `name_too_long` for a path of 4,090 bytes.
- **Cause.** The copies are created below a staging name of 41 bytes.
- **Fix.** The client and the shard allow 40 more bytes in a `create` or `mkdir` whose path has the staging prefix. The check precedes the log, which has such paths from restores already.
- **Test.** `test_clone_of_paths_at_the_length_limit`.
