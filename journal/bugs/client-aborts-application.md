# The client library aborted its application

**Found by** the clients tester, a model. The tests are in `test_client_process.py`.

| Trigger | Cause | Fix |
| --- | --- | --- |
| A process loads the Python package and `libridgeway.so` | Both register the same descriptors with the shared libprotobuf | The Python module uses no reflection, so the linker redirects its registrations to an empty function |
| A global object's destructor makes a call over TCP | OpenSSL's `atexit` handler had run | The library initializes OpenSSL without that handler |
| OpenSSL's configuration allows no cipher, and the host cache has a ticket | The deferred set-up failed, and a null session hit a check | The connection fails with an error that names OpenSSL |

A configuration that forbids TLS 1.3 or ECDSA was reported as a node that did not reply. That error names its cause too.

**Rejected.** Protocol Buffers' lite runtime registers nothing, but the nodes and the tests use reflection, so every library would be compiled twice.

**Cost.** The redirection names a symbol of libprotobuf, and the test fails if a later version renames it. OpenSSL frees no memory at exit.
