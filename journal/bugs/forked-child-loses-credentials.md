# A forked child reported every path as missing

**Found by** the clients tester, a model.

**Symptom.** The credentials were a temporary file, which was removed after the client had opened. In a forked child, fsspec's `exists` was false and `glob` empty, without an error.

**Cause.** The child read the file again inside its first call, and the file's `not_found` passed for that of the path.

**Fix.** A Python client keeps the credentials that it has loaded, and a child uses them if the file cannot be read. It still tries the file first, so workers get renewed credentials.

**Test.** `test_child_needs_no_credentials_file`. **Cost.** One more copy of the credentials in memory.
