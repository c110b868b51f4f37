# A rename of release 0.2.0 returned the locations of a shared file

**Found by** a model as reviewer. With the queue on, a rename from another shard onto a clone's file returned that file's locations to a client that cannot see `is_shared`. Only the manual had been changed.

**Cause.** The leader refuses such a client's replacement of a shared file, but sees only its own shard. The destination's shard does not know the client.

**Fix.** The reply to such a client omits the locations of a shared entry. Nothing that is logged changes, so it needs no feature version.

**Test.** `test_old_rename_from_another_shard_returns_no_shared_location`.
