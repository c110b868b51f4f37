# A feed reader with short calls stayed on a silent replica

**Found by.** A model as tester.

**Symptom.** One node of three was paused, and other shards filled each batch of a reader with `timeout=0`. For 24 s it got none of a healthy shard's 53,000 changes. Its cursor had then expired.

**Cause.** Each call replaced all requests in flight, so none reached its timeout, and the reader never tried another replica. The new test showed a second cause: a retry that was due between two calls
became a long poll before the next call's start. That start replaced it, and the next request was not due before the call's end.

**Fix.** A call replaces only long polls. The reply to an earlier request gives records, but confirms no end. No request is sent before a call's start.

**Tests.** `test_reader_without_a_timeout_leaves_a_silent_replica`.
