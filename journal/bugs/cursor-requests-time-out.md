# `get_change_cursor` failed when hundreds of readers started together

**Found** by a model as tester: 103 to 123 of 300 calls failed on an idle cluster.

**Cause.** Each request took a cut of its own, and the first shard paces cuts at 20 a second.

**Fix.** A node has one such cut in flight, and the requests that arrive meanwhile share the next. None joins a cut that has begun, since its cursor must follow each write that was acknowledged before the request.
A request now waits for up to two cuts. 600 requests take under a second.

**Test.** `test_concurrent_cursor_requests_share_their_cuts`.
